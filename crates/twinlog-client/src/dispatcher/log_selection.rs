//! The log of a client. The rest of the dispatcher sees a cluster that has only this log.

use std::sync::Arc;

use twinlog_proto::parse_log_selector;

use crate::{ClusterMetadata, Error, Request};

pub struct LogSelection {
    /// The `log` of each request. It is empty for the default log, and pinned once any metadata has had the log.
    selector: String,
}

impl LogSelection {
    /// Selects the log `selector`, and returns its part of `metadata`, which has no group if the log is missing.
    pub fn new(selector: &str, metadata: Arc<ClusterMetadata>) -> (Self, Arc<ClusterMetadata>) {
        let mut selection = Self { selector: selector.to_owned() };
        let reduced_metadata = selection.reduce_metadata(metadata.clone()).unwrap_or_else(|| {
            Arc::new(ClusterMetadata { groups: Vec::new(), hash_ranges: None, ..Arc::unwrap_or_clone(metadata) })
        });
        (selection, reduced_metadata)
    }

    /// Returns `metadata` with the log in its top-level fields, or `None` if it does not have the log.
    pub fn reduce_metadata(&mut self, metadata: Arc<ClusterMetadata>) -> Option<Arc<ClusterMetadata>> {
        self.selector = metadata.find_log(&self.selector).ok()?.get_pinned_name();
        if self.selector.is_empty() { Some(metadata) } else { metadata.select_log(&self.selector).ok().map(Arc::new) }
    }

    pub fn get_selector(&self) -> &str {
        &self.selector
    }

    /// Sets the `log` of `request`. Fails if it names another log.
    #[inline]
    pub fn set_request_log(&self, request: &mut Request) -> Result<(), Error> {
        let log = request.get_log_mut();
        if log.is_empty() && self.selector.is_empty() {
            return Ok(());
        }
        let (name, _) = parse_log_selector(&self.selector);
        if !["", name, &self.selector].contains(&log.as_str()) {
            let message = format!("log is {log:?}, but this client uses log {name}: set ClientConfig::log");
            return Err(Error::invalid_argument(message));
        }
        log.clone_from(&self.selector);
        Ok(())
    }
}
