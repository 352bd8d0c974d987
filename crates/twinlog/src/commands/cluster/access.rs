//! `twinlog cluster access`.

use std::ffi::OsString;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde_json::{Value, json};
use twinlog_cluster::AccessChange;
use twinlog_proto::v1::{AccessList, AccessOperation, ClusterMetadata, Grant};

use super::StoreArguments;
use crate::arguments::OutputArguments;
use crate::output::{add_bytes_field, escape_text, print_json, print_line};

/// Restrict the name of a certificate to operations on key prefixes
///
/// A name without an access list may do whatever its role allows. The list of the name '*' applies to every client and
/// read-only certificate that has none.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Allow operations on a prefix. From its first grant on, a name may do only what it is granted
    Grant(GrantArguments),
    /// Withdraw operations from every key with a prefix. A name without any grant may do nothing
    Withdraw(GrantArguments),
    /// Withdraw every grant, also from a name that has no access list yet
    WithdrawAll(NameArguments),
    /// Remove the access list of a name, which gives it the rights of its role again, or those of '*'
    Reset(NameArguments),
    /// Print the grants of every name
    List(StoreArguments),
}

#[derive(clap::Args)]
pub struct NameArguments {
    /// The common name of the certificate
    name: String,
    #[command(flatten)]
    store: StoreArguments,
}

#[derive(clap::Args)]
pub struct GrantArguments {
    /// The start of the keys, for `cursor` of the cursor names, and for `id` of the idempotency keys and hold IDs. '' selects all, and records without a key
    #[arg(long)]
    prefix: OsString,
    #[command(flatten)]
    subject: NameArguments,
    /// Separated by commas
    #[arg(required = true, value_delimiter = ',', value_parser = create_operation_parser(), help_heading = None)]
    operations: Vec<AccessOperation>,
}

fn create_operation_parser() -> impl TypedValueParser<Value = AccessOperation> {
    PossibleValuesParser::new(AccessOperation::ALL.map(AccessOperation::get_short_name)).map(|name| {
        AccessOperation::ALL.into_iter().find(|operation| operation.get_short_name() == name).unwrap_or_default()
    })
}

impl GrantArguments {
    fn list_grants(&self) -> Vec<Grant> {
        self.operations
            .iter()
            .map(|operation| Grant::new(*operation, self.prefix.as_encoded_bytes().to_vec()))
            .collect()
    }
}

pub async fn run(command: Command, output: OutputArguments) -> anyhow::Result<()> {
    let (change, NameArguments { name, store }) = match command {
        Command::Grant(arguments) => (AccessChange::Grant(arguments.list_grants()), arguments.subject),
        Command::Withdraw(arguments) => (AccessChange::Withdraw(arguments.list_grants()), arguments.subject),
        Command::WithdrawAll(subject) => (AccessChange::WithdrawAll, subject),
        Command::Reset(subject) => (AccessChange::Remove, subject),
        Command::List(store) => {
            return print_lists(&store.create_checked_editor().await?.load_cluster().await?.0.metadata, None, output);
        }
    };
    let editor = store.create_checked_editor().await?;
    let has_tls = store.cluster.create_network()?.get_certificate_expiry_s() > 0;
    anyhow::ensure!(has_tls, "nothing was changed: without TLS a caller has no name, so no access list would apply");
    let metadata = editor.change_access(&name, &change).await?;
    if metadata.find_access_list(&name).is_some_and(AccessList::lacks_id_grant) {
        eprintln!(
            "warning: from format version 6, {name:?} can use no idempotency key and open no hold until `twinlog cluster \
             access grant NAME id --prefix PREFIX` gives it a prefix of its own"
        );
    }
    print_lists(&metadata, Some(&name), output)
}

/// Prints the list of `selected_name`, or all.
fn print_lists(metadata: &ClusterMetadata, selected_name: Option<&str>, output: OutputArguments) -> anyhow::Result<()> {
    let mut lists = Vec::from_iter(&metadata.access_lists);
    lists.retain(|(name, list)| !list.removed && selected_name.is_none_or(|selected_name| selected_name == *name));
    if output.json {
        let convert_grant = |grant: &Grant| {
            add_bytes_field(json!({ "operation": grant.operation().get_short_name() }), "prefix", &grant.prefix)
        };
        let convert_list = |(name, list): (&String, &AccessList)| {
            let grants = Value::from_iter(list.grants.iter().map(convert_grant));
            json!({ "name": name, "grants": grants })
        };
        return print_json(&json!({ "access_lists": Value::from_iter(lists.into_iter().map(convert_list)) }));
    }
    if lists.is_empty() {
        return print_line("no access list");
    }
    for (name, list) in lists {
        let name = escape_text(name.as_bytes());
        if list.grants.is_empty() {
            print_line(format_args!("{name}\t(nothing)"))?;
        }
        for grants in list.grants.chunk_by(|grant, next_grant| grant.prefix == next_grant.prefix) {
            let operations = Vec::from_iter(grants.iter().map(|grant| grant.operation().get_short_name()));
            print_line(format_args!("{name}\t{}\t'{}'", operations.join(","), escape_text(&grants[0].prefix)))?;
        }
    }
    Ok(())
}
