//! The external store: one linearizable register.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use bytes::Bytes;
use twinlog_consensus::{Register, RegisterReply, RegisterRequest, RegisterVersion, StoreId, VersionedRegister};

/// The contents of one store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Store {
    pub register: Option<Register>,
}

/// A register call on its way to the store, or its reply on the way back.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Call {
    Sent { store_id: StoreId, request: RegisterRequest },
    Executed(RegisterReply),
}

impl Store {
    /// Executes `request`. A conflict returns the current value only if `returns_value_on_conflict`.
    pub(crate) fn execute(&mut self, request: &RegisterRequest, returns_value_on_conflict: bool) -> RegisterReply {
        if let Some(register) = get_written_register(request).filter(|_| self.is_condition_met(request)) {
            self.register = Some(register.clone());
            return RegisterReply::Written(compute_version(register));
        }
        match &self.register {
            None => RegisterReply::Missing,
            Some(_) if *request != RegisterRequest::Read && !returns_value_on_conflict => RegisterReply::Conflict,
            Some(register) => RegisterReply::Value(VersionedRegister {
                register: register.clone(),
                version: compute_version(register),
            }),
        }
    }

    /// Returns whether `request` is a write that would succeed now.
    pub(crate) fn is_condition_met(&self, request: &RegisterRequest) -> bool {
        match (request, &self.register) {
            (RegisterRequest::CompareAndSwap { expected_version, .. }, Some(register)) => {
                *expected_version == compute_version(register)
            }
            (RegisterRequest::Create { .. }, None) => true,
            _ => false,
        }
    }
}

pub(crate) fn get_written_register(request: &RegisterRequest) -> Option<&Register> {
    match request {
        RegisterRequest::Read => None,
        RegisterRequest::CompareAndSwap { register, .. } | RegisterRequest::Create { register } => Some(register),
    }
}

/// Derives the version from the value, as an object store derives an ETag. That is the weakest kind of version.
fn compute_version(register: &Register) -> RegisterVersion {
    let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(register);
    RegisterVersion(Bytes::copy_from_slice(&hash.to_le_bytes()))
}
