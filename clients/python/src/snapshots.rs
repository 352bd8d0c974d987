//! The classes of a snapshot of all groups.

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::PyList;
use twinlog_client as api;

use crate::pickling::define_reply_class;
use crate::replies::Record;
use crate::transfers::{Credit, Hold};

define_reply_class!(Snapshot { logical_time: u64, groups: Py<PyList>, trial_balance: Py<TrialBalance> });

define_reply_class!(GroupSnapshot {
    generation: u64,
    end_offset: u64,
    records: Py<PyList>,
    holds: Py<PyList>,
    credits_in_transit: Py<PyList>,
});

define_reply_class!(TrialBalance {
    account_count: u64,
    balance_sum: i128,
    held_sum: i128,
    rejected_sum: i128,
    in_transit_sum: i128,
    total: i128,
});

impl From<api::TrialBalance> for TrialBalance {
    fn from(sums: api::TrialBalance) -> Self {
        let api::TrialBalance { account_count, balance_sum, held_sum, rejected_sum, in_transit_sum } = sums;
        Self { account_count, balance_sum, held_sum, rejected_sum, in_transit_sum, total: sums.compute_total() }
    }
}

pub fn convert_snapshot(python: Python<'_>, snapshot: api::Snapshot) -> PyResult<Py<PyAny>> {
    let trial_balance = TrialBalance::from(snapshot.compute_trial_balance());
    let groups = PyList::empty(python);
    for group in snapshot.groups {
        groups.append(GroupSnapshot {
            generation: group.generation,
            end_offset: group.end_offset,
            records: PyList::new(python, group.records.into_iter().map(Record))?.unbind(),
            holds: PyList::new(python, group.holds.into_iter().map(Hold))?.unbind(),
            credits_in_transit: PyList::new(python, group.credits_in_transit.into_iter().map(Credit::from))?.unbind(),
        })?;
    }
    let trial_balance = Py::new(python, trial_balance)?;
    Snapshot { logical_time: snapshot.logical_time, groups: groups.unbind(), trial_balance }.into_py_any(python)
}
