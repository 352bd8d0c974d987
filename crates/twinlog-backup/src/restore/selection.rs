//! Selects the snapshot of a restore, and its bases. An unreadable file costs only the snapshots that need it.

use anyhow::{Context, Result, bail, ensure};
use twinlog_proto::v1::{RestoreReply, RestoreRequest};
use twinlog_state_machine::Command;

use super::target::{Target, get_source};
use super::{RestoreOptions, RestoreStage, get_base_id, preconditions};
use crate::key_count::KeyCounts;
use crate::verification::CheckError;
use crate::{Backup, Catalog, ChainKind, Item, Part, Payload, RestorePlan, format_logical_time, format_time_ranges};

impl Backup {
    /// Returns the plan of a new restore. The files of the own part have passed their check.
    pub(super) async fn plan_new_restore(
        &self,
        target: &Target,
        options: RestoreOptions,
        replies: &[RestoreReply],
    ) -> Result<RestorePlan> {
        let catalog = self.load_readable_catalog().await?;
        if options.until.is_none() && !catalog.problems.is_empty() {
            let (problems, times) = (catalog.problems.join("\n"), format_time_ranges(&catalog.get_selectable_times()));
            bail!("the latest snapshot is unknown:\n{problems}\nWith --until, the other files can restore {times}");
        }
        let until = match options.until {
            Some(time) => Some(self.resolve_requested_time(&catalog, time).await?),
            None => None,
        };
        let plan = self.plan_files(target, &catalog, until).await?;
        if let Some(requested_time) = until {
            preconditions::check_requested_time(&catalog, requested_time)?;
        }
        let plan = self.select_intact_bases(target, catalog, plan, options, replies).await?;
        if options.until.is_some() {
            self.check_first_record(&plan).await?;
        }
        Ok(plan)
    }

    /// Checks the files of `plan` for the groups that this process will begin, and returns it or one that avoids the
    /// bases with a failed file.
    async fn select_intact_bases(
        &self,
        target: &Target,
        mut catalog: Catalog,
        mut plan: RestorePlan,
        options: RestoreOptions,
        replies: &[RestoreReply],
    ) -> Result<RestorePlan> {
        let checks_disks = !options.skips_disk_check && !has_begun(replies);
        loop {
            if checks_disks {
                preconditions::check_disk_space(target, &plan, &KeyCounts::default()).await?;
            }
            let report_check = |done, total| target.progress.set_stage(RestoreStage::Checking, done, total);
            let error = match self.verify_plan(&select_checked_files(&plan, options.part, replies), &report_check).await
            {
                Ok(summary) => {
                    if checks_disks {
                        // Only the files show the number of keys.
                        check_space_for_keys(target, &plan, options.part, summary.key_counts).await?;
                    }
                    if !options.allows_lost_keys {
                        let is_new = |(group, _): &(&u32, _)| get_base_id(&replies[**group as usize]).is_none();
                        preconditions::check_lost_keys(plan.iterate_groups().filter(is_new))?;
                    }
                    return Ok(plan);
                }
                Err(error) => error,
            };
            // An earlier base and the log files after it give the same snapshot.
            let failed_files = error.downcast_ref::<CheckError>().map_or(&[][..], |error| &error.failed_files);
            let base_files = failed_files.iter().filter(|file_id| file_id.kind == ChainKind::Base);
            if base_files.filter(|file_id| catalog.exclude_base_file(**file_id)).count() == 0 {
                return Err(error);
            }
            catalog.problems.push(format!("{error:#}"));
            plan = self.plan_files(target, &catalog, Some(plan.logical_time)).await?;
        }
    }

    /// Returns a plan with the bases that the groups of `replies` have begun with.
    pub(super) async fn plan_for_target(
        &self,
        target: &Target,
        options: RestoreOptions,
        logical_time: u64,
        replies: &[RestoreReply],
    ) -> Result<RestorePlan> {
        let mut catalog = self.load_readable_catalog().await?;
        for (group, reply) in (0..).zip(replies) {
            if let Some(base_id) = get_base_id(reply) {
                catalog.pin_source(group, base_id);
            }
        }
        let mut plan = self.plan_files(target, &catalog, Some(logical_time)).await?;
        // The step `Begin` fixes the base of a group.
        if replies.iter().any(|reply| get_base_id(reply).is_none()) {
            plan = self.select_intact_bases(target, catalog, plan, options, replies).await?;
        }
        Ok(plan)
    }

    /// Selects the files of a snapshot, and checks the cluster's settings for it.
    async fn plan_files(&self, target: &Target, catalog: &Catalog, until: Option<u64>) -> Result<RestorePlan> {
        let plan = match self.select_files(catalog, until).await {
            result if catalog.problems.is_empty() => result?,
            result => result.with_context(|| catalog.problems.join("\n"))?,
        };
        let settings = catalog.get_required_settings(plan.logical_time)?;
        preconditions::check_settings(&target.client.get_metadata(), &settings)?;
        // Without TLS no caller has a name.
        if target.client.get_config().network.get_certificate_expiry_s() > 0 {
            preconditions::check_access_lists(&target.client.get_metadata(), &settings)?;
        }
        Ok(plan)
    }

    /// Fails if the snapshot precedes the cluster's first record, as a time before its creation does.
    async fn check_first_record(&self, plan: &RestorePlan) -> Result<()> {
        let is_append = |item: &Item| matches!(&item.payload, Payload::Command(bytes) if matches!(Command::parse(bytes), Ok(Command::Append { .. })));
        let mut has_record = plan.iterate_groups().any(|(_, group)| group.base.is_some());
        let mut files = plan.partitions.iter().flat_map(|plan| plan.files.iter().map(move |file_id| (plan, *file_id)));
        while !has_record && let Some((partition, file_id)) = files.next() {
            has_record = self.read_planned_file(partition, file_id).await?.values().flatten().any(is_append);
        }
        let time = format_logical_time(plan.logical_time);
        ensure!(has_record, "the backup has no snapshot at {time}: that is before the cluster's first record");
        Ok(())
    }
}

fn has_begun(replies: &[RestoreReply]) -> bool {
    replies.iter().any(|reply| get_source(reply).is_some())
}

/// Returns the files that `part` must check before its `Begin`, which fixes the base of a group. Every part begins group 0.
fn select_checked_files(plan: &RestorePlan, part: Part, replies: &[RestoreReply]) -> RestorePlan {
    let own_groups = part.select_range(replies.len() as u32);
    let is_new = |group: u32| get_base_id(&replies[group as usize]).is_none();
    let mut checked_plan = plan.select_groups(|group| own_groups.contains(&group) && is_new(group));
    for mut partition in plan.select_groups(|group| group == 0 && own_groups.start > 0 && is_new(group)).partitions {
        partition.files.retain(|file_id| file_id.kind == ChainKind::Base);
        checked_plan.partitions.push(partition);
    }
    checked_plan
}

async fn check_space_for_keys(
    target: &Target,
    plan: &RestorePlan,
    part: Part,
    mut key_counts: KeyCounts,
) -> Result<()> {
    if !part.is_whole() {
        // The part that has begun has made this check, and its records already take space.
        let replies = target.send_to_all_groups(RestoreRequest::default()).await?;
        if has_begun(&replies) {
            return Ok(());
        }
        key_counts.extrapolate_counts(part.select_range(replies.len() as u32), 0..replies.len() as u32);
    }
    preconditions::check_disk_space(target, plan, &key_counts).await
}
