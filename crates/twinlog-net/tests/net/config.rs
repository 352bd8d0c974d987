use std::fs;

use twinlog_net::{LogOptions, fault::FaultFile, initialize_logging, load_toml_file, parse_address};

#[test]
fn toml_file_may_have_byte_order_mark_and_crlf() {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, "\u{feff}\r\n\r\nlevel = \"warn\"\r\n").unwrap();
    assert_eq!(load_toml_file::<LogOptions>(file.path()).unwrap().level.as_deref(), Some("warn"));
}

#[test]
fn unknown_toml_key_is_named_with_its_line() {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, "\nlevle = \"warn\"\n").unwrap();
    let message = load_toml_file::<LogOptions>(file.path()).unwrap_err().to_string();
    assert!(message.contains("line 2") && message.contains("unknown field `levle`"), "{message}");
}

#[test]
fn unknown_log_level_is_refused() {
    let error = initialize_logging(&LogOptions { level: Some("verbose".into()), format: None }).unwrap_err();
    assert!(error.to_string().contains("\"verbose\""), "{error}");
}

#[test]
fn address_needs_host_and_port() {
    assert_eq!(parse_address("node-1.test:80").unwrap(), ("node-1.test", 80));
    assert_eq!(parse_address("[::1]:80").unwrap(), ("::1", 80));
    for address in ["", "host", ":80", "host:65536", "http://host:80", "::1:80", "[x]:80"] {
        assert!(parse_address(address).is_err(), "{address}");
    }
}

#[test]
fn invalid_fault_file_is_refused_with_its_cause() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let cases = [
        (r#"{"version": 2}"#, "version is 2"),
        (r#"{"witness": {"reply_loss": 1.5}}"#, "reply_loss is 1.5"),
        (r#"{"witness": {"ops_per_s": 0}}"#, "ops_per_s is 0"),
        (r#"{"link": []}"#, "unknown field `link`"),
    ];
    for (text, expected) in cases {
        fs::write(&file, text).unwrap();
        let message = FaultFile::load(file.path()).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
