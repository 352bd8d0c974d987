//! The cryptographic algorithms of TLS.

use rustls::crypto::{CryptoProvider, ring};

/// Prefers AES-128-GCM, the fastest cipher on CPUs with AES instructions, and X25519, the fastest key exchange.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds much faster than aws-lc")]
pub(crate) fn create_crypto_provider() -> CryptoProvider {
    let mut provider = ring::default_provider();
    provider.cipher_suites.sort_by_key(|suite| *suite != ring::cipher_suite::TLS13_AES_128_GCM_SHA256);
    provider.kx_groups.sort_by_key(|group| group.name() != rustls::NamedGroup::X25519);
    provider
}
