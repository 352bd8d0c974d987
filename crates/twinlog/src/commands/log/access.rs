//! `twinlog log grant` and `twinlog log revoke`.

use serde_json::json;
use twinlog_proto::ANY_CERTIFICATE;
use twinlog_proto::v1::Access;

use super::LogName;
use crate::arguments::OutputArguments;
use crate::commands::cluster::StoreArguments;
use crate::output::{print_json, print_line};

/// Let a certificate read or write a log, as far as its role allows. This replaces its earlier grant
#[derive(clap::Args)]
pub struct GrantArguments {
    #[command(flatten)]
    log: LogName,
    /// The certificate's common name, as in `twinlog tls issue --name`, or * for every certificate
    #[arg(long, value_name = "CERTIFICATE_NAME")]
    to: String,
    /// What the certificate may do
    #[arg(long)]
    access: GrantedAccess,
    #[command(flatten)]
    store: StoreArguments,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum GrantedAccess {
    /// Read records and keys, and use cursors
    Read,
    /// Also append
    Write,
}

/// Remove the grant of a certificate, which also ends its subscriptions
#[derive(clap::Args)]
pub struct RevokeArguments {
    #[command(flatten)]
    log: LogName,
    /// The name in the grant
    #[arg(long, visible_alias = "to", value_name = "CERTIFICATE_NAME")]
    from: String,
    #[command(flatten)]
    store: StoreArguments,
}

pub async fn grant_access(arguments: GrantArguments, output: OutputArguments) -> anyhow::Result<()> {
    let access = match arguments.access {
        GrantedAccess::Read => Access::Read,
        GrantedAccess::Write => Access::Write,
    };
    set_access(&arguments.store, &arguments.log.name, &arguments.to, access, output).await
}

pub async fn revoke_access(arguments: RevokeArguments, output: OutputArguments) -> anyhow::Result<()> {
    set_access(&arguments.store, &arguments.log.name, &arguments.from, Access::None, output).await
}

async fn set_access(
    store: &StoreArguments,
    selector: &str,
    certificate_name: &str,
    access: Access,
    output: OutputArguments,
) -> anyhow::Result<()> {
    let (metadata, silent_node_ids) = store.create_editor()?.set_access(selector, certificate_name, access).await?;
    let log = metadata.find_log(selector)?;
    let name = log.name;
    if !silent_node_ids.is_empty() {
        eprintln!("warning: the nodes {silent_node_ids:?} do not answer, and apply this when they next read the store");
    }
    if log.get_access_list().grants.get(ANY_CERTIFICATE).is_some_and(|granted| *granted > access.into()) {
        eprintln!(
            "warning: the grant to * still gives every certificate more access; to end that, run `twinlog log revoke \
             {name} --from '*'`"
        );
    }
    if !store.cluster.create_network()?.has_tls() {
        eprintln!("warning: the cluster runs without TLS, so no access list has an effect");
    }
    let access = access.get_short_name();
    if output.json {
        return print_json(&json!({ "name": name, "certificate_name": certificate_name, "access": access }));
    }
    print_line(format_args!("the grant of {certificate_name} for log {name} is now: {access}"))
}
