//! The revocation lists of CAs that `twinlog tls init` has not created.

use std::{fs, time::Duration};

use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, CertifiedIssuer, CrlDistributionPoint,
    CrlIssuingDistributionPoint, DistinguishedName, DnType, IsCa, KeyIdMethod, KeyPair, RevokedCertParams,
};
use tempfile::TempDir;
use time::OffsetDateTime;
use tokio::{io::AsyncReadExt, time::timeout};
use twinlog_net::{CertificateAuthority, Network, Role, ServerIdentity, TlsOptions};

use crate::create_listener;

type Authority = CertifiedIssuer<'static, KeyPair>;

fn create_parameters(name: &str, serial_number: u64) -> CertificateParams {
    let mut parameters = CertificateParams::new(["node.twinlog.internal".to_owned()]).unwrap();
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.serial_number = Some(serial_number.into());
    parameters.crl_distribution_points = vec![CrlDistributionPoint { uris: vec!["http://pki.invalid/a.crl".into()] }];
    parameters
}

fn create_authority(mut parameters: CertificateParams, issuer: Option<&Authority>) -> Authority {
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let key = KeyPair::generate().unwrap();
    match issuer {
        Some(issuer) => CertifiedIssuer::signed_by(parameters, key, issuer).unwrap(),
        None => CertifiedIssuer::self_signed(parameters, key).unwrap(),
    }
}

fn create_root() -> Authority {
    create_authority(create_parameters("root", 1), None)
}

/// Returns a PEM file with a key and its certificate.
fn issue_certificate(issuer: &Authority, serial_number: u64) -> String {
    let key = KeyPair::generate().unwrap();
    key.serialize_pem() + &create_parameters("server", serial_number).signed_by(&key, issuer).unwrap().pem()
}

/// The list has another distribution point than the certificates, for which webpki would skip it.
fn create_list(issuer: &Authority, serial_number: u64) -> String {
    let now = OffsetDateTime::now_utc();
    let serial_number = serial_number.into();
    let distribution_point = CrlDistributionPoint { uris: vec!["http://pki.invalid/b.crl".into()] };
    let list = CertificateRevocationListParams {
        this_update: now,
        next_update: now + time::Duration::DAY,
        crl_number: 1.into(),
        issuing_distribution_point: Some(CrlIssuingDistributionPoint { distribution_point, scope: None }),
        revoked_certs: vec![RevokedCertParams {
            serial_number,
            revocation_time: now,
            reason_code: None,
            invalidity_date: None,
        }],
        key_identifier_method: KeyIdMethod::Sha256,
    };
    list.signed_by(issuer).unwrap().pem().unwrap()
}

fn load_network(ca_text: &str, identity: &str) -> Result<Network, String> {
    let directory = TempDir::new().unwrap();
    let [ca, cert] = [("ca.pem", ca_text), ("identity.pem", identity)].map(|(name, text)| {
        fs::write(directory.path().join(name), text).unwrap();
        Some(directory.path().join(name))
    });
    Network::new(&TlsOptions { ca, key: cert.clone(), cert }).map_err(|error| error.to_string())
}

/// Returns whether a client with the CA file `ca_text` refuses the server `identity` as revoked, or accepts it.
async fn is_revoked(ca_text: &str, identity: &str) -> bool {
    let network = load_network(ca_text, identity).unwrap();
    let (listener, address) = create_listener(&network).await;
    let server = tokio::spawn(futures::StreamExt::collect::<Vec<_>>(listener));
    let result = network.connect(&address, ServerIdentity::Node).await;
    server.abort();
    result.inspect_err(|error| assert!(error.to_string().contains("Revoked"), "{error}")).is_err()
}

#[tokio::test]
async fn entry_applies_whatever_the_distribution_point_of_its_list() {
    let root = create_root();
    // The root has this serial number too.
    let ca_text = root.pem() + &create_list(&root, 1);
    assert!(is_revoked(&ca_text, &issue_certificate(&root, 1)).await);
    assert!(!is_revoked(&ca_text, &(issue_certificate(&root, 2) + &root.pem())).await);
}

#[tokio::test]
async fn revoked_intermediate_in_the_ca_file_revokes_all_below_it() {
    let root = create_root();
    let [revoked, other] =
        [2, 3].map(|index| create_authority(create_parameters(&format!("{index}"), index), Some(&root)));
    let issuing = create_authority(create_parameters("issuing", 4), Some(&revoked));
    let intermediates = [&issuing, &revoked, &other].map(Authority::pem).concat() + &create_list(&root, 2);
    for ca_text in [root.pem() + &intermediates, intermediates] {
        for (issuer, expected) in [(&revoked, true), (&issuing, true), (&other, false)] {
            assert_eq!(is_revoked(&ca_text, &issue_certificate(issuer, 2)).await, expected);
        }
    }
}

#[tokio::test]
async fn list_of_an_intermediate_outside_the_ca_file_applies() {
    let root = create_root();
    let intermediate = create_authority(create_parameters("issuing", 2), Some(&root));
    let ca_text = root.pem() + &create_list(&intermediate, 2);
    for (serial_number, expected) in [(2, true), (3, false)] {
        let identity = issue_certificate(&intermediate, serial_number) + &intermediate.pem();
        assert_eq!(is_revoked(&ca_text, &identity).await, expected);
    }
}

#[tokio::test]
async fn list_applies_only_to_the_key_that_has_signed_it() {
    let (old_root, new_root) = (create_root(), create_root());
    let ca_text = [old_root.pem(), create_list(&old_root, 2), new_root.pem(), create_list(&new_root, 3)].concat();
    for (issuer, serial_number, expected) in
        [(&old_root, 2, true), (&old_root, 3, false), (&new_root, 2, false), (&new_root, 3, true)]
    {
        assert_eq!(is_revoked(&ca_text, &issue_certificate(issuer, serial_number)).await, expected);
    }
    let result = load_network(&(new_root.pem() + &create_list(&old_root, 2)), &issue_certificate(&new_root, 2));
    assert!(result.map(drop).unwrap_err().contains("has not signed the revocation list"));
}

/// Returns another certificate for the key of `authority`, whose subject is `name`. It expires after `lifetime_s`.
fn recertify_authority(
    (name, authority): (&str, &Authority),
    issuer: &Authority,
    serial_number: u64,
    lifetime_s: i64,
) -> String {
    let mut parameters = create_parameters(name, serial_number);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.not_after = OffsetDateTime::now_utc() + time::Duration::seconds(lifetime_s);
    parameters.signed_by(authority.key(), issuer).unwrap().pem()
}

/// Returns a root, and its intermediate `issuing` with the serial number 2.
fn create_hierarchy() -> (Authority, Authority) {
    let root = create_root();
    let intermediate = create_authority(create_parameters("issuing", 2), Some(&root));
    (root, intermediate)
}

#[tokio::test]
async fn expired_certificate_does_not_keep_a_revoked_intermediate_trusted() {
    let (root, intermediate) = create_hierarchy();
    let identity = issue_certificate(&intermediate, 9);
    let [expired, foreign_expired, valid] = [(&root, -60), (&create_root(), -60), (&root, 3600)]
        .map(|(issuer, lifetime_s)| recertify_authority(("issuing", &intermediate), issuer, 3, lifetime_s));
    let cases = [
        (intermediate.pem() + &expired, "", true),
        (intermediate.pem() + &foreign_expired, "", true),
        (expired.clone(), "", true),
        (expired.clone(), &valid, false),
        (intermediate.pem() + &expired + &valid, "", false),
    ];
    for (index, (certificates, chain, expected)) in cases.into_iter().enumerate() {
        let ca_text = root.pem() + &certificates + &create_list(&root, 2);
        assert_eq!(is_revoked(&ca_text, &(identity.clone() + chain)).await, expected, "case {index}");
    }
}

#[tokio::test]
async fn connection_closes_when_the_last_unrevoked_certificate_of_its_ca_expires() {
    let (root, intermediate) = create_hierarchy();
    let expiring = recertify_authority(("issuing", &intermediate), &root, 3, 4);
    let ca_text = [root.pem(), intermediate.pem(), expiring, create_list(&root, 2)].concat();
    let identity = issue_certificate(&intermediate, 9);
    // Only the client has the list.
    let (listener, address) = create_listener(&load_network(&intermediate.pem(), &identity).unwrap()).await;
    let _server = tokio::spawn(futures::StreamExt::collect::<Vec<_>>(listener));
    match load_network(&ca_text, &identity).unwrap().connect(&address, ServerIdentity::Node).await {
        Ok(mut connection) => {
            let result = timeout(Duration::from_secs(60), connection.read(&mut [0])).await;
            let error = result.expect("the connection is still open").unwrap_err();
            assert!(error.to_string().contains("revoked"), "{error}");
        }
        // On a slow machine the certificate expires before the handshake.
        Err(error) => assert!(error.to_string().contains("Revoked"), "{error}"),
    }
}

#[tokio::test]
async fn revoked_intermediates_that_certify_each_other_stay_revoked() {
    let (root, intermediate) = create_hierarchy();
    let successor = create_authority(create_parameters("successor", 3), Some(&intermediate));
    let cross_certificate = recertify_authority(("issuing", &intermediate), &successor, 4, 3600);
    let ca_text = [root.pem(), intermediate.pem(), successor.pem(), cross_certificate, create_list(&root, 2)].concat();
    assert!(is_revoked(&ca_text, &issue_certificate(&successor, 9)).await);
}

#[tokio::test]
async fn chain_is_refused_only_if_its_path_needs_the_revoked_certificate() {
    let (root, superseded) = create_hierarchy();
    let renewed = recertify_authority(("issuing", &superseded), &root, 3, 3600);
    let (ca_text, identity) = (root.pem() + &create_list(&root, 2), issue_certificate(&superseded, 9));
    assert!(!is_revoked(&ca_text, &(identity.clone() + &superseded.pem() + &renewed)).await);
    assert!(is_revoked(&ca_text, &(identity + &superseded.pem())).await);

    let new_root = create_authority(create_parameters("new root", 1), None);
    let identity = issue_certificate(&new_root, 9) + &recertify_authority(("new root", &new_root), &root, 2, 3600);
    assert!(!is_revoked(&(new_root.pem() + &ca_text), &identity).await);
    assert!(is_revoked(&ca_text, &identity).await);
}

/// Returns why a running client rejects the server `identity` once `list` is appended to its CA file `certificates`, or
/// an empty string. The client has the certificate `own_identity`, if any.
async fn find_error_after_reload(certificates: &str, list: &str, identity: &str, own_identity: Option<&str>) -> String {
    find_error_after_renewal(certificates, list, identity, own_identity.map(|text| [text; 2])).await
}

/// The same, and the second of `own_identities` then replaces the first. It must have another expiry time.
async fn find_error_after_renewal(
    certificates: &str,
    list: &str,
    identity: &str,
    own_identities: Option<[&str; 2]>,
) -> String {
    let directory = TempDir::new().unwrap();
    let [ca_path, new_path, own_path] = ["ca.pem", "new.pem", "own.pem"].map(|name| directory.path().join(name));
    fs::write(&ca_path, certificates).unwrap();
    let cert = own_identities.map(|[text, _]| fs::write(&own_path, text).map(|()| own_path.clone()).unwrap());
    let client = Network::new(&TlsOptions { ca: Some(ca_path.clone()), key: cert.clone(), cert }).unwrap();
    let (listener, address) = create_listener(&load_network(certificates, identity).unwrap()).await;
    let server = tokio::spawn(futures::StreamExt::collect::<Vec<_>>(listener));
    client.connect(&address, ServerIdentity::Node).await.unwrap();
    fs::write(&new_path, [certificates, list].concat()).unwrap();
    fs::rename(&new_path, ca_path).unwrap();
    let wait_for_reload = async {
        while client.count_revoked_certificates() == 0 {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(Duration::from_secs(60), wait_for_reload).await.expect("the client loads the list");
    if let Some([_, renewed]) = own_identities.filter(|[previous, renewed]| previous != renewed) {
        let previous_expiry = client.get_certificate_expiry_s();
        fs::write(&new_path, renewed).unwrap();
        fs::rename(&new_path, own_path).unwrap();
        let wait_for_renewal = async {
            while client.get_certificate_expiry_s() == previous_expiry {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        timeout(Duration::from_secs(60), wait_for_renewal).await.expect("the client loads its new certificate");
    }
    let error = client.connect(&address, ServerIdentity::Node).await.err().map(|error| error.to_string());
    server.abort();
    error.map_or_else(String::new, |error| {
        ["Revoked", "UnknownIssuer"].into_iter().find(|cause| error.contains(cause)).map_or(error, String::from)
    })
}

#[tokio::test]
async fn list_of_a_sibling_ca_applies_and_leaves_the_other_one_trusted() {
    let root = create_root();
    let [servers, clients] = [("servers", 2), ("clients", 3)]
        .map(|(name, number)| create_authority(create_parameters(name, number), Some(&root)));
    let ca_text = servers.pem() + &clients.pem() + &create_list(&clients, 9);
    for (issuer, serial_number, expected) in [(&clients, 9, true), (&clients, 8, false), (&servers, 9, false)] {
        assert_eq!(is_revoked(&ca_text, &issue_certificate(issuer, serial_number)).await, expected);
    }
}

#[tokio::test]
async fn only_the_own_ca_stays_trusted_without_its_issuer() {
    let root = create_root();
    let [servers, clients] = [("servers", 2), ("clients", 3)].map(|(name, number)| {
        let policy = create_authority(create_parameters(&format!("policy of {name}"), number), Some(&root));
        create_authority(create_parameters(name, 4), Some(&policy))
    });
    let (certificates, list) = (root.pem() + &servers.pem() + &clients.pem(), create_list(&root, 3));
    let own_identity = issue_certificate(&servers, 7);
    for (issuer, expected) in [(&clients, "UnknownIssuer"), (&servers, "")] {
        let identity = issue_certificate(issuer, 9);
        assert_eq!(find_error_after_reload(&certificates, &list, &identity, Some(&own_identity)).await, expected);
    }
}

#[tokio::test]
async fn cas_with_the_issuer_of_the_own_ca_stay_trusted_without_that_issuer() {
    let root = create_root();
    let policy = create_authority(create_parameters("policy", 2), Some(&root));
    // Only one of the two names the key of its issuer.
    let [nodes, witnesses] = [("nodes", 4), ("witnesses", 5)].map(|(name, number)| {
        let mut parameters = create_parameters(name, number);
        parameters.use_authority_key_identifier_extension = number == 4;
        create_authority(parameters, Some(&policy))
    });
    let (certificates, list) = (root.pem() + &nodes.pem() + &witnesses.pem(), create_list(&root, 99));
    let (own_identity, identity) = (issue_certificate(&nodes, 7), issue_certificate(&witnesses, 9));
    assert_eq!(find_error_after_reload(&certificates, &list, &identity, Some(&own_identity)).await, "");
}

#[tokio::test]
async fn all_cas_below_the_missing_issuer_stay_trusted_if_the_own_one_is_nested() {
    let root = create_root();
    let policy = create_authority(create_parameters("policy", 2), Some(&root));
    let [cluster, stores] = [("cluster", 4), ("stores", 5)]
        .map(|(name, number)| create_authority(create_parameters(name, number), Some(&policy)));
    let [nodes, witnesses] = [("nodes", &cluster), ("witnesses", &stores)]
        .map(|(name, issuer)| create_authority(create_parameters(name, 6), Some(issuer)));
    let certificates = [&root, &cluster, &stores, &nodes, &witnesses].map(|authority| authority.pem()).concat();
    let (list, own_identity) = (create_list(&root, 99), issue_certificate(&nodes, 7));
    for issuer in [&cluster, &stores, &witnesses] {
        let identity = issue_certificate(issuer, 9);
        assert_eq!(find_error_after_reload(&certificates, &list, &identity, Some(&own_identity)).await, "");
    }
}

#[tokio::test]
async fn renewal_beside_a_missing_issuer_applies_and_ends_the_trust_in_the_former_ca() {
    let root = create_root();
    let policy = create_authority(create_parameters("policy", 2), Some(&root));
    let issuing = create_authority(create_parameters("issuing", 3), Some(&policy));
    let (certificates, list) = (root.pem() + &issuing.pem(), create_list(&root, 2));
    let mut parameters = create_parameters("node", 8);
    parameters.not_after = rcgen::date_time_ymd(2999, 1, 1);
    let key = KeyPair::generate().unwrap();
    let renewed = parameters.signed_by(&key, &root).unwrap().pem() + &key.serialize_pem();
    let (previous, identity) = (issue_certificate(&issuing, 7), issue_certificate(&issuing, 9));
    let error = find_error_after_renewal(&certificates, &list, &identity, Some([&previous, &renewed])).await;
    assert_eq!(error, "UnknownIssuer");
}

#[tokio::test]
async fn list_applies_although_the_own_certificate_needs_a_ca_whose_issuer_it_may_revoke() {
    let root = create_root();
    let policy = create_authority(create_parameters("policy", 2), Some(&root));
    let issuing = create_authority(create_parameters("issuing", 3), Some(&policy));
    let (certificates, list) = (root.pem() + &issuing.pem(), create_list(&root, 9));
    let own_identity = issue_certificate(&issuing, 7);
    for (issuer, expected) in [(&root, "Revoked"), (&issuing, "")] {
        let identity = issue_certificate(issuer, 9);
        assert_eq!(find_error_after_reload(&certificates, &list, &identity, Some(&own_identity)).await, expected);
    }
}

#[tokio::test]
async fn revoked_intermediate_outside_the_ca_file_revokes_the_cas_of_the_file_below_it() {
    let root = create_root();
    let policy = create_authority(create_parameters("policy", 2), Some(&root));
    let regional = create_authority(create_parameters("regional", 4), Some(&policy));
    let issuing = create_authority(create_parameters("issuing", 5), Some(&regional));
    let [renewed, untrusted] = [&root, &create_authority(create_parameters("other root", 1), None)]
        .map(|issuer| recertify_authority(("policy", &policy), issuer, 3, 3600));
    let identity = issue_certificate(&issuing, 9) + &issuing.pem() + &regional.pem();
    // The certificates of the file, the rest of the chain, and the error with and without the revocation of `policy`.
    const UNKNOWN: &str = "UnknownIssuer";
    let cases = [
        (root.pem() + &issuing.pem(), String::new(), [UNKNOWN, UNKNOWN]),
        (root.pem() + &regional.pem() + &issuing.pem(), String::new(), [UNKNOWN, UNKNOWN]),
        (root.pem() + &regional.pem(), policy.pem(), [UNKNOWN, ""]),
        (root.pem() + &issuing.pem(), policy.pem(), [UNKNOWN, ""]),
        (issuing.pem(), policy.pem(), [UNKNOWN, UNKNOWN]),
        (root.pem() + &policy.pem() + &regional.pem() + &issuing.pem(), String::new(), ["Revoked", ""]),
        (root.pem() + &policy.pem() + &issuing.pem(), String::new(), [UNKNOWN, ""]),
        (root.pem() + &issuing.pem(), policy.pem() + &untrusted, [UNKNOWN, ""]),
        (root.pem() + &issuing.pem(), policy.pem() + &renewed, ["", ""]),
        (root.pem() + &renewed + &issuing.pem(), policy.pem(), ["", ""]),
    ];
    let (root, identity, own_identity) = (&root, &identity, &issue_certificate(&root, 7));
    let checks = cases.iter().enumerate().map(|(index, (certificates, chain, expected))| async move {
        for (serial_number, expected) in [2, 8].into_iter().zip(expected) {
            for own_identity in [None, Some(own_identity.as_str())] {
                let (list, identity) = (create_list(root, serial_number), identity.clone() + chain);
                let error = find_error_after_reload(certificates, &list, &identity, own_identity).await;
                assert_eq!(error, *expected, "case {index}, serial_number {serial_number}");
            }
        }
    });
    futures::future::join_all(checks).await;
}

#[test]
fn list_that_may_revoke_a_missing_issuer_is_rejected_at_the_start() {
    let root = create_root();
    let policy = create_authority(create_parameters("policy", 2), Some(&root));
    let issuing = create_authority(create_parameters("issuing", 3), Some(&policy));
    let subordinate = create_authority(create_parameters("subordinate", 4), Some(&issuing));
    let identity = issue_certificate(&issuing, 9);
    for certificates in [String::new(), root.pem()] {
        let error = load_network(&(certificates + &issuing.pem() + &create_list(&root, 2)), &identity).map(drop);
        assert!(error.unwrap_err().contains("add the certificate of CN=policy"));
    }

    // The CA of `tls init` can have no CA below it.
    let directory = TempDir::new().unwrap();
    let own_authority = CertificateAuthority::create(directory.path(), 1).unwrap();
    own_authority.issue_certificate("client", Role::Client, &[], 1).unwrap();
    own_authority.revoke_certificate(&own_authority.get_paths("client").0).unwrap();
    for other_blocks in [
        root.pem() + &policy.pem() + &create_list(&root, 2),
        create_list(&policy, 8),
        create_list(&issuing, 8),
        subordinate.pem() + &create_list(&subordinate, 8),
        fs::read_to_string(own_authority.get_own_paths().0).unwrap(),
    ] {
        assert_eq!(load_network(&(issuing.pem() + &other_blocks), &identity).unwrap().count_revoked_certificates(), 1);
    }
}

#[tokio::test]
async fn lists_of_both_keys_of_an_intermediate_outside_the_ca_file_apply() {
    let (root, old_key) = create_hierarchy();
    let new_key = create_authority(create_parameters("issuing", 3), Some(&root));
    let ca_text = root.pem() + &create_list(&old_key, 4) + &create_list(&new_key, 5);
    for (issuer, serial_number, expected) in [(&old_key, 4, true), (&new_key, 5, true), (&new_key, 6, false)] {
        assert_eq!(is_revoked(&ca_text, &(issue_certificate(issuer, serial_number) + &issuer.pem())).await, expected);
    }
}

/// Changes the signature algorithm of a PEM block from ECDSA with SHA-384 to ECDSA with SHA-512, which ring lacks.
fn set_unsupported_algorithm(text: &str) -> String {
    const SHA_384_OID: [u8; 8] = [0x2a, 0x86, 0x48, 0xce, 0x3d, 4, 3, 3];
    let block = pem::parse(text).unwrap();
    let mut bytes = block.contents().to_vec();
    for (index, _) in block.contents().windows(8).enumerate().filter(|(_, window)| *window == SHA_384_OID) {
        bytes[index + 7] = 4;
    }
    assert_ne!(bytes, block.contents());
    pem::encode(&pem::Pem::new(block.tag(), bytes))
}

/// `openssl` has written a root with a P-521 key and its list, both with SHA-256.
#[test]
fn list_of_an_unsupported_key_is_rejected_with_that_cause() {
    let (root, identity) = (create_root(), issue_certificate(&create_root(), 2));
    let error = load_network(include_str!("fixtures/p521.pem"), &identity).map(drop).unwrap_err();
    assert!(error.contains("has a key of an unsupported type"), "{error}");
    // It is still recognized as a root.
    let certificate = pem::encode(&pem::parse(include_str!("fixtures/p521.pem")).unwrap());
    load_network(&(certificate + &root.pem() + &create_list(&root, 2)), &identity).unwrap();
}

#[test]
fn list_with_an_unsupported_algorithm_is_rejected_with_that_cause() {
    let root = create_root();
    let ca_text = root.pem() + &set_unsupported_algorithm(&create_list(&root, 2));
    let error = load_network(&ca_text, &issue_certificate(&root, 3)).map(drop).unwrap_err();
    assert!(error.contains("unsupported signature algorithm 1.2.840.10045.4.3.4"), "{error}");
}

#[tokio::test]
async fn intermediate_with_an_unsupported_algorithm_can_be_revoked() {
    let (root, intermediate) = create_hierarchy();
    let certificates = [&root, &intermediate].map(|authority| set_unsupported_algorithm(&authority.pem())).concat();
    // The root has the serial number 1.
    for (serial_number, expected) in [(2, true), (1, false)] {
        let ca_text = certificates.clone() + &create_list(&root, serial_number);
        assert_eq!(is_revoked(&ca_text, &issue_certificate(&intermediate, 9)).await, expected);
    }
}

/// Returns a directory for `twinlog tls`, with the key of `root` and `identity` as `server.pem`.
fn create_directory(root: &Authority, ca_text: &str, identity: &str) -> (TempDir, CertificateAuthority) {
    let directory = TempDir::new().unwrap();
    for (name, text) in [("ca.pem", ca_text), ("ca-key.pem", &root.key().serialize_pem()), ("server.pem", identity)] {
        fs::write(directory.path().join(name), text).unwrap();
    }
    let authority = CertificateAuthority::from_directory(directory.path());
    (directory, authority)
}

#[tokio::test]
async fn revocation_leaves_the_list_and_the_certificates_of_another_key_alone() {
    let (old_root, new_root) = (create_root(), create_root());
    let ca_text = [new_root.pem(), old_root.pem(), create_list(&old_root, 2)].concat();
    let (_directory, authority) = create_directory(&new_root, &ca_text, &issue_certificate(&old_root, 3));
    let (ca_path, certificate_path) = (authority.get_own_paths().0, authority.get_paths("server").0);
    let error = authority.revoke_certificate(&certificate_path).unwrap_err();
    assert!(error.to_string().contains("another CA with the subject"), "{error}");

    let identity = issue_certificate(&new_root, 3);
    fs::write(&certificate_path, &identity).unwrap();
    assert_eq!(authority.revoke_certificate(&certificate_path).unwrap(), 1);
    for identity in [identity, issue_certificate(&old_root, 2)] {
        assert!(is_revoked(&fs::read_to_string(&ca_path).unwrap(), &identity).await);
    }
}

#[test]
fn authority_with_a_repeated_attribute_neither_revokes_nor_issues() {
    let mut parameters = create_parameters("root", 1);
    parameters.distinguished_name.push(DnType::CustomDnType(vec![2, 5, 4, 3]), "second common name");
    let root = create_authority(parameters, None);
    let (_directory, authority) = create_directory(&root, &root.pem(), &issue_certificate(&root, 2));
    for result in [
        authority.revoke_certificate(&authority.get_paths("server").0).map(drop),
        authority.issue_certificate("client", Role::Client, &[], 1).map(drop),
    ] {
        assert!(result.unwrap_err().to_string().contains("would write its subject"));
    }
}

/// `openssl ca -gencrl` has written the lists, each with one entry and one extension.
#[test]
fn list_of_any_scope_is_loaded_but_no_delta_or_indirect_one() {
    let identity = issue_certificate(&create_root(), 2);
    let load_list = |list: &str| {
        let network = load_network(&[include_str!("fixtures/ca.pem"), list].concat(), &identity);
        network.map(|network| network.count_revoked_certificates())
    };
    assert_eq!(load_list(include_str!("fixtures/users.pem")), Ok(1));
    assert!(load_list(include_str!("fixtures/delta.pem")).unwrap_err().contains("extension 2.5.29.27"));
    assert!(load_list(include_str!("fixtures/indirect.pem")).unwrap_err().contains("extension 2.5.29.28"));
}
