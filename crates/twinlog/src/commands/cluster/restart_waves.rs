//! `twinlog cluster restart-waves`.

use std::num::NonZeroUsize;

use twinlog_cluster::{AdminClient, plan_restart_waves};

use crate::arguments::{ClusterArguments, OutputArguments};
use crate::output::{print_json, print_line};

/// Print the nodes that can restart together, one wave per line
#[derive(clap::Args)]
pub struct Arguments {
    /// The most nodes in one wave [default: a tenth of a rack]
    #[arg(long, value_name = "COUNT")]
    wave_size: Option<NonZeroUsize>,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn run(arguments: Arguments, output: OutputArguments) -> anyhow::Result<()> {
    let admin = AdminClient::new(arguments.cluster.create_network()?);
    let (metadata, _) = admin.inspect_cluster(&arguments.cluster.resolve_endpoints()?).await?;
    let waves = plan_restart_waves(&metadata, arguments.wave_size)?;
    if output.json {
        return print_json(&waves);
    }
    for wave in waves {
        let node_ids: Vec<String> = wave.iter().map(u32::to_string).collect();
        print_line(node_ids.join(","))?;
    }
    Ok(())
}
