//! `twinlog tls`.

use std::path::PathBuf;

use serde_json::json;
use twinlog_net::{CertificateAuthority, Role};

use crate::arguments::OutputArguments;
use crate::output::{print_json, print_line};

/// Create a certificate authority, and issue and revoke certificates for mutual TLS
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Subcommand,
}

#[derive(clap::Subcommand)]
enum Subcommand {
    /// Create a certificate authority: DIR/ca.pem and DIR/ca-key.pem
    Init {
        /// The directory of the authority
        #[arg(long)]
        dir: PathBuf,
        /// The validity of the authority's certificate
        #[arg(long, default_value_t = 3650)]
        days: u32,
        #[command(flatten)]
        output: OutputArguments,
    },
    /// Issue a certificate: DIR/NAME.pem and DIR/NAME-key.pem
    Issue {
        /// The directory of the authority
        #[arg(long)]
        dir: PathBuf,
        /// The common name of the certificate, and the name of its files
        #[arg(long)]
        name: String,
        /// What the holder may do
        #[arg(long)]
        role: Role,
        /// A DNS name or IP address of a server, for clients that verify the host. Repeatable
        #[arg(long = "host", value_name = "HOST")]
        hosts: Vec<String>,
        /// The validity of the certificate
        #[arg(long, default_value_t = 365)]
        days: u32,
        #[command(flatten)]
        output: OutputArguments,
    },
    /// Revoke a certificate: adds it to the revocation list in DIR/ca.pem
    #[command(group = clap::ArgGroup::new("certificate").required(true))]
    Revoke {
        /// The directory of the authority
        #[arg(long)]
        dir: PathBuf,
        /// Revoke DIR/NAME.pem
        #[arg(long, group = "certificate")]
        name: Option<String>,
        /// Revoke the certificate in this PEM file
        #[arg(long, group = "certificate", value_name = "FILE")]
        cert: Option<PathBuf>,
        #[command(flatten)]
        output: OutputArguments,
    },
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Subcommand::Init { dir, days, output } => {
            let (cert, key) = CertificateAuthority::create(&dir, days)?.get_own_paths();
            if output.json {
                return print_json(&json!({ "cert": cert, "key": key }));
            }
            print_line(format_args!("Created {} and {}. Keep the key off the nodes.", cert.display(), key.display()))
        }
        Subcommand::Revoke { dir, name, cert, output } => {
            let authority = CertificateAuthority::from_directory(&dir);
            let cert = cert.unwrap_or_else(|| authority.get_paths(&name.unwrap_or_default()).0);
            let (revoked_count, (ca, _)) = (authority.revoke_certificate(&cert)?, authority.get_own_paths());
            if output.json {
                return print_json(&json!({ "ca": ca, "cert": cert, "revoked_count": revoked_count }));
            }
            print_line(format_args!(
                "Revoked {} ({revoked_count} in total). It stays usable until you copy {} over the CA file of every \
                 process.",
                cert.display(),
                ca.display()
            ))
        }
        Subcommand::Issue { dir, name, role, hosts, days, output } => {
            let options = CertificateAuthority::from_directory(&dir).issue_certificate(&name, role, &hosts, days)?;
            if output.json {
                return print_json(&options);
            }
            let [ca, cert, key] = [options.ca, options.cert, options.key].map(Option::unwrap_or_default);
            print_line(format_args!(
                "--tls-ca {} --tls-cert {} --tls-key {}",
                ca.display(),
                cert.display(),
                key.display()
            ))
        }
    }
}
