fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=../proto");
    // A thread of the Java VM can outlive the class loader, and runs the allocator's destructor at its end.
    println!("cargo::rustc-link-arg-cdylib=-Wl,-z,nodelete");
    let descriptors = protox::compile(["twinlog/client/binding.proto"], ["../proto", "../../../proto"])?;
    let mut config = prost_build::Config::new();
    Ok(config.bytes(["."]).extern_path(".twinlog.v1", "::twinlog_proto::v1").compile_fds(descriptors)?)
}
