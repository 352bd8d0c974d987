//! Declares and removes the ledgers of a group (X24).

use twinlog_proto::v1 as api;
use twinlog_proto::v1::call_reply::Result as Reply;

use super::release::ReplyBasis;
use crate::calls::{Call, EntryLocation};
use crate::context::ShardContext;
use crate::group::Group;
use crate::group::admission::WriteClass;

impl Group {
    /// Serves a request with a change.
    pub(super) fn change_ledgers(&mut self, context: &mut ShardContext, call: Call<api::LedgersRequest>) {
        let (Call { caller, request }, header) = (call, self.create_header(context));
        let change = request.change.as_ref().expect("a request without a change is a read");
        let ledgers = self.get_leader_state().get_ledgers();
        match ledgers.evaluate_change(change, request.version) {
            Err(error) => self.reply_without_entry(context, caller, Reply::Error(error.with_header(header))),
            Ok(None) => {
                // The entry of an earlier attempt may still have one copy.
                let entry = EntryLocation::from(self.replica.get_log().get_last_index());
                let reply = Reply::Ledgers(ledgers.to_reply(header).into());
                self.queue_reply(context, caller, reply, ReplyBasis::ExistingEntries(entry), 1);
            }
            Ok(Some(ledgers)) => {
                if let Err(error) = self.admit_write(context, WriteClass::Append { min_copies: 1 }) {
                    return context.refuse_call(caller, error);
                }
                let command = context.encoder.encode_ledgers(&ledgers);
                let index = self.append_untimed_command(context, command);
                self.reply_after_commit(context, caller, index, Reply::Ledgers(ledgers.to_reply(header).into()), 1);
            }
        }
    }
}
