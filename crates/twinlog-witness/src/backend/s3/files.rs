//! The CA file and the password file of an S3 store, which an operator can replace while the process runs.

use std::{
    fmt, fs,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError},
    time::{Duration, Instant},
};

const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

type Parser<T> = Box<dyn Fn(&[u8]) -> Result<T, String> + Send + Sync>;

/// The last valid contents of a file, parsed.
pub(super) struct ReloadingFile<T> {
    path: PathBuf,
    parse_contents: Parser<T>,
    state: Mutex<State<T>>,
}

struct State<T> {
    value: Arc<T>,
    /// What the last read returned, even if it was invalid.
    contents: Vec<u8>,
    check_time: Instant,
}

impl<T> ReloadingFile<T> {
    pub fn load_file(
        path: &Path,
        parse_contents: impl Fn(&[u8]) -> Result<T, String> + Send + Sync + 'static,
    ) -> Result<Self, String> {
        let add_path = |reason: String| format!("cannot use {}: {reason}", path.display());
        let contents = fs::read(path).map_err(|error| add_path(error.to_string()))?;
        let value = Arc::new(parse_contents(&contents).map_err(add_path)?);
        let state = Mutex::new(State { value, contents, check_time: Instant::now() });
        Ok(Self { path: path.into(), parse_contents: Box::new(parse_contents), state })
    }

    /// Returns the same `Arc` until the file has other valid contents.
    pub fn get_value(&self) -> Arc<T> {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        if state.check_time.elapsed() < FILE_CHECK_INTERVAL {
            return state.value.clone();
        }
        state.check_time = Instant::now();
        // A pipe delivers its contents only once.
        if self.path.is_file()
            && let Ok(contents) = fs::read(&self.path)
            && contents != state.contents
        {
            let path = self.path.display();
            match (self.parse_contents)(&contents) {
                Ok(value) => {
                    tracing::info!(%path, "reloaded a file of the S3 store");
                    state.value = Arc::new(value);
                }
                Err(reason) => {
                    tracing::warn!(%path, reason, "cannot use the changed file; its previous contents stay in use")
                }
            }
            state.contents = contents;
        }
        state.value.clone()
    }
}

/// Omits the contents, which can be a secret.
impl<T> fmt::Debug for ReloadingFile<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.fmt(formatter)
    }
}
