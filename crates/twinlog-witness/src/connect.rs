//! Creates the client that a [`WitnessConfig`] describes.

use std::sync::Arc;

use twinlog_net::Network;

use crate::{
    Backend, EtcdMember, Store, Witness, WitnessConfig, WitnessError,
    backend::{cas::CasStore, etcd::EtcdStore, s3::S3Store},
    config::Credentials,
    witness::RelayClient,
};

impl WitnessConfig {
    /// Validates the settings and creates a client. It connects on first use, so this succeeds
    /// while the store is down. Needs a Tokio runtime.
    pub fn connect(&self, network: &Network) -> Result<Witness, WitnessError> {
        let (witness, relays) = (self.connect_to(network, &self.endpoints)?, RelayClient::new(network, self));
        Ok(witness.with_relays(relays.map(Arc::new)))
    }

    /// Creates one client for each of `endpoints`, which calls only that process of the store. For a relay.
    pub fn connect_to_each_endpoint(&self, network: &Network) -> Result<Vec<Witness>, WitnessError> {
        self.validate()?;
        if self.backend == Backend::S3 {
            return Err(WitnessError::InvalidConfig(
                "the s3 backend has no relays, because each key is a request".into(),
            ));
        }
        self.endpoints.chunks(1).map(|endpoints| self.connect_to(network, endpoints)).collect()
    }

    /// Creates one client for each of `endpoints` if the store is etcd with TLS, and otherwise none. For a relay.
    pub fn connect_to_etcd_members(&self, network: &Network) -> Result<Vec<EtcdMember>, WitnessError> {
        if self.backend != Backend::Etcd || self.tls.ca.is_none() {
            return Ok(Vec::new());
        }
        let network = self.create_store_network()?.with_faults(network.get_faults().clone());
        let create_member = |endpoints| {
            let credentials = self.load_credentials().map_err(WitnessError::InvalidConfig)?;
            Ok(EtcdMember(EtcdStore::new(network.clone(), self, endpoints, credentials)))
        };
        self.endpoints.chunks(1).map(create_member).collect()
    }

    fn connect_to(&self, network: &Network, endpoints: &[String]) -> Result<Witness, WitnessError> {
        self.validate()?;
        let store_network = self.create_store_network()?;
        let store = self.create_store(network, &store_network, endpoints).map_err(WitnessError::InvalidConfig)?;
        Ok(Witness::new(store).with_store_network(store_network))
    }

    /// Loads the certificates of `tls`, and warns before they expire.
    fn create_store_network(&self) -> Result<Network, WitnessError> {
        if self.backend != Backend::S3 {
            return Network::new(&self.tls)
                .map_err(|error| WitnessError::InvalidConfig(format!("witness.tls: {error}")));
        }
        // The HTTP client reads the file itself and reports its errors, and a pipe delivers its contents only once.
        let is_file = self.tls.ca.as_ref().is_some_and(|path| path.is_file());
        Ok(if is_file { Network::new(&self.tls).unwrap_or_default() } else { Network::default() })
    }

    fn create_store(
        &self,
        network: &Network,
        store_network: &Network,
        endpoints: &[String],
    ) -> Result<Arc<dyn Store>, String> {
        let credentials = self.load_credentials()?;
        let faults = network.get_faults().clone();
        Ok(match self.backend {
            Backend::Cas => Arc::new(CasStore::new(network, self, endpoints)),
            Backend::Etcd => {
                Arc::new(EtcdStore::new(store_network.clone().with_faults(faults), self, endpoints, credentials))
            }
            Backend::S3 => Arc::new(S3Store::new(self, credentials, faults)?),
        })
    }

    fn load_credentials(&self) -> Result<Option<Credentials>, String> {
        let (Some(username), Some(path)) = (&self.username, &self.password_file) else { return Ok(None) };
        let credentials = Credentials { username: username.clone(), password_file: path.clone() };
        credentials.read_password()?;
        Ok(Some(credentials))
    }
}
