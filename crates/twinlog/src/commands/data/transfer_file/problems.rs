//! Collects the invalid lines of a file, so that one run names several.

use anyhow::bail;

const MAX_LISTED_LINE_COUNT: usize = 20;

#[derive(Default)]
pub struct Problems {
    messages: Vec<String>,
    count: usize,
}

impl Problems {
    pub fn check_line(&mut self, line_number: u64, result: anyhow::Result<()>) {
        let Err(error) = result else { return };
        self.count += 1;
        if self.count <= MAX_LISTED_LINE_COUNT {
            self.messages.push(format!("line {line_number}: {error:#}"));
        }
    }

    pub fn require_none(self) -> anyhow::Result<()> {
        match self.count {
            0 => Ok(()),
            1 => bail!("{}", self.messages[0]),
            count => bail!("{count} lines are invalid, first these:\n{}", self.messages.join("\n")),
        }
    }
}
