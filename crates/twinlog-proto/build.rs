//! Generates the Rust code and the descriptor set of every file in `proto/twinlog/v1`.

use std::{env, error::Error, fs, path::PathBuf};

use prost::Message;

const PROTO_ROOT: &str = "../../proto";

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed={PROTO_ROOT}");
    let mut proto_files = fs::read_dir(format!("{PROTO_ROOT}/twinlog/v1"))?
        .map(|entry| entry.map(|entry| entry.path()))
        .collect::<Result<Vec<_>, _>>()?;
    proto_files.sort();
    let descriptors = protox::compile(proto_files, [PROTO_ROOT])?;
    let output_directory = PathBuf::from(env::var("OUT_DIR")?);
    fs::write(output_directory.join("descriptors.bin"), descriptors.encode_to_vec())?;
    // Unboxed, the reply to a scan would enlarge the reply to every append.
    let builder = tonic_prost_build::configure().boxed(".twinlog.v1.CallReply.result.scan");
    let builder = builder.boxed(".twinlog.v1.CallReply.result.list_credits");
    let builder = builder.boxed(".twinlog.v1.CallReply.result.read_entries");
    let builder = builder.boxed(".twinlog.v1.CallReply.result.list_cursors");
    let builder = builder.boxed(".twinlog.v1.CallReply.result.restore");
    let builder = builder.boxed(".twinlog.v1.CallReply.result.history");
    // Likewise for the appends without a transfer, and the records of users.
    let builder = builder.boxed(".twinlog.v1.AppendRequest.transfer").boxed(".twinlog.v1.Record.system");
    let builder = builder.boxed(".twinlog.v1.ReconcileRequest.correction");
    let builder = builder.boxed(".twinlog.v1.AppendReply.slow_stages");
    let messages = ["NewRecord.account", "Record.account", "Record.debit", "Record.payment", "Hold.debit"];
    let messages =
        messages.into_iter().chain(["OutboxCredit.debit", "CreditReversal.debit", "CallReply.result.ledgers"]);
    let builder = messages.fold(builder, |builder, field| builder.boxed(format!(".twinlog.v1.{field}")));
    let builder = builder.build_client(cfg!(feature = "grpc")).build_server(cfg!(feature = "grpc"));
    builder.bytes(".").btree_map(".").compile_fds(descriptors)?;
    Ok(())
}
