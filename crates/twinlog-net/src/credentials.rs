//! Keeps the TLS credentials of a process current, and warns before they expire.

use std::{
    fs, io,
    net::SocketAddr,
    sync::{
        Arc, PoisonError, RwLock, Weak,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use rustls::CertificateError;
use rustls::pki_types::{ServerName, UnixTime};
use tokio_rustls::TlsStream;

use crate::{
    NetError, TlsOptions,
    connection::ByteStream,
    remote_certificates::{GuardedStream, RemoteCertificate},
    tls::{TlsContext, create_tls_error},
    trust::TrustedAuthorities,
};

const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const EXPIRY_WARNING_PERIOD: Duration = Duration::from_hours(14 * 24);
const EXPIRY_WARNING_INTERVAL: Duration = Duration::from_hours(1);

/// The last valid contents of the credential files. New connections use them, and open ones continue while their
/// remote certificate is valid.
pub(crate) struct Credentials {
    context: RwLock<Arc<TlsContext>>,
    new_certificates: mpsc::Sender<RemoteCertificate>,
    /// Whether a new certificate must be valid for a server too.
    pub has_listener: AtomicBool,
}

impl Credentials {
    /// Loads the files of `options`, and again whenever they change. Returns `None` if TLS is off.
    pub fn load_and_watch(options: &TlsOptions) -> Result<Option<Arc<Self>>, NetError> {
        let contents = read_files(options);
        let Some(context) = TlsContext::load(options)? else { return Ok(None) };
        let (new_certificates, receiver) = mpsc::channel();
        let credentials =
            Arc::new(Self { context: RwLock::new(Arc::new(context)), new_certificates, has_listener: false.into() });
        let (weak_credentials, mut options) = (Arc::downgrade(&credentials), options.clone());
        // An application can change its working directory.
        for path in [&mut options.ca, &mut options.cert, &mut options.key].into_iter().flatten() {
            *path = std::path::absolute(&path).map_err(create_tls_error)?;
        }
        // A thread, because a read can block, and a client may be created outside a runtime.
        let builder = thread::Builder::new().name("certificates".into());
        builder
            .spawn(move || watch_files(&weak_credentials, &options, contents, &receiver))
            .map_err(create_tls_error)?;
        Ok(Some(credentials))
    }

    pub fn get_context(&self) -> Arc<TlsContext> {
        self.context.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Checks the remote certificate of `stream` now, which the resumption of a session does not, and then each second.
    /// The handshake has used `authorities`. `server_name` is that of an outgoing connection.
    pub fn guard_stream(
        self: &Arc<Self>,
        authorities: &Arc<TrustedAuthorities>,
        stream: TlsStream<Box<dyn ByteStream>>,
        server_name: Option<ServerName<'static>>,
        remote_address: SocketAddr,
    ) -> io::Result<GuardedStream> {
        let (stream, certificate) = GuardedStream::new(self.clone(), authorities, stream, server_name, remote_address)?;
        let _stopped = self.new_certificates.send(certificate);
        Ok(stream)
    }

    fn reload_files(&self, options: &TlsOptions) -> Result<(), NetError> {
        let Some(context) = TlsContext::reload(options)? else { return Ok(()) };
        let expected_role = self.get_context().role;
        if context.role != expected_role {
            return Err(create_tls_error(format!("the role is {:?}, expected {expected_role:?}", context.role)));
        }
        if context.validity.end < UnixTime::now() {
            return Err(create_tls_error("the certificate or its CA has expired"));
        }
        if context.validity.start > UnixTime::now() {
            return Err(create_tls_error("the certificate is not valid yet"));
        }
        self.replace_context(context, None)
    }

    /// Adopts a changed CA file alone, so that an unusable or revoked certificate does not keep a removed CA trusted.
    fn reload_ca_file(&self, options: &TlsOptions) {
        let (previous_context, Some(path)) = (self.get_context(), &options.ca) else { return };
        if let Ok(context) = previous_context.reload_authorities(path)
            && (context.authorities.certificates != previous_context.authorities.certificates
                || context.authorities.revocation_lists != previous_context.authorities.revocation_lists)
            && context.authorities.expiry_time >= UnixTime::now()
            && self.replace_context(context, Some(CertificateError::Revoked.into())).is_ok()
        {
            tracing::info!("reloaded the CA file");
        }
    }

    fn replace_context(&self, context: TlsContext, allowed_error: Option<rustls::Error>) -> Result<(), NetError> {
        // An external store may verify its clients with another CA than its own, so a start does not require this.
        let previous_context = self.get_context();
        let usage_count = if self.has_listener.load(Ordering::Relaxed) { 2 } else { 1 };
        for errors in context.verification_errors.iter().zip(&previous_context.verification_errors).take(usage_count) {
            if let (Some(error), None) = errors
                && allowed_error.as_ref() != Some(error)
            {
                return Err(create_tls_error(format!("the CA file does not verify the certificate: {error}")));
            }
        }
        if let Some(error) = &context.authorities.missing_issuer_error {
            tracing::warn!(%error, "a restart would fail with the changed CA file");
        }
        *self.context.write().unwrap_or_else(PoisonError::into_inner) = Arc::new(context);
        Ok(())
    }
}

type FileContents = [Option<Vec<u8>>; 3];

/// Skips a pipe, which delivers its contents only once.
fn read_files(options: &TlsOptions) -> FileContents {
    [&options.ca, &options.cert, &options.key].map(|path| fs::read(path.as_ref().filter(|path| path.is_file())?).ok())
}

/// Runs until the credentials are dropped.
fn watch_files(
    credentials: &Weak<Credentials>,
    options: &TlsOptions,
    mut loaded_contents: FileContents,
    new_certificates: &mpsc::Receiver<RemoteCertificate>,
) {
    let mut remote_certificates = Vec::new();
    let mut rejected_contents = None;
    let mut next_warning_time = Instant::now();
    loop {
        thread::sleep(FILE_CHECK_INTERVAL);
        let Some(credentials) = credentials.upgrade() else { return };
        let contents = read_files(options);
        // Rejected files are tried again, because a certificate's validity may not have begun. Their CA file may be in
        // use, so the previous files are loaded again too.
        if contents != loaded_contents || rejected_contents.is_some() {
            match credentials.reload_files(options).inspect_err(|_| credentials.reload_ca_file(options)) {
                Ok(()) => {
                    tracing::info!("reloaded the TLS certificates");
                    (loaded_contents, rejected_contents) = (contents, None);
                }
                Err(_) if rejected_contents.as_ref() == Some(&contents) => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot use the changed TLS files; the previous ones stay in use");
                    rejected_contents = Some(contents);
                }
            }
        }
        let context = credentials.get_context();
        remote_certificates.extend(new_certificates.try_iter());
        remote_certificates.retain_mut(|certificate| certificate.check_connection(&context.authorities));
        let remaining = Duration::from_secs(context.validity.end.as_secs().saturating_sub(UnixTime::now().as_secs()));
        if remaining < EXPIRY_WARNING_PERIOD && Instant::now() >= next_warning_time {
            next_warning_time = Instant::now() + EXPIRY_WARNING_INTERVAL;
            let remaining_hours = remaining.as_secs() / 3600;
            let [cert, ca] =
                [&options.cert, &options.ca].map(|path| path.as_ref().map(|path| path.display().to_string()));
            tracing::warn!(remaining_hours, cert, ca, "the TLS certificate or its CA expires soon; replace its files");
        }
    }
}
