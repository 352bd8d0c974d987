//! Generates client stubs from the public `.proto` files.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=../../proto");
    let descriptors = protox::compile(["twinlog/v1/log.proto", "twinlog/v1/admin.proto"], ["../../proto"])?;
    tonic_prost_build::configure()
        .build_server(false)
        .type_attribute("ErrorCode", "#[derive(serde::Serialize, serde::Deserialize)]")
        .type_attribute("CreditState", "#[derive(serde::Serialize, serde::Deserialize)]")
        .compile_fds(descriptors)?;
    Ok(())
}
