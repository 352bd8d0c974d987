fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=../proto");
    let descriptors = protox::compile(["twinlog/client/binding.proto"], ["../proto", "../../../proto"])?;
    let mut config = prost_build::Config::new();
    Ok(config.bytes(["."]).extern_path(".twinlog.v1", "::twinlog_proto::v1").compile_fds(descriptors)?)
}
