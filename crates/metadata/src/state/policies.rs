//! Inherited policies. See `journal/design/inherited-policies.md`.
//!
//! A policy is stored only in the directory that sets it, and is found through the parents of an inode. Setting one, or
//! moving a tree, therefore changes one inode.

use epochfs_protocol::metadata::{EffectivePolicy, InodeId, Policy, PolicySource, Priority, Redundancies, Redundancy};
use epochfs_types::{DataId, FeatureVersion};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::inode::{Body, Inode};
use super::keys::get_replacement_data_key;
use super::{State, StateResult};

/// Upper limit of the directories that one inode records. It bounds the length of the row.
const MAX_PARENT_COUNT: usize = 64;

/// The directories of the names of an inode other than a directory, each with the number of its names there.
///
/// It lacks the names from before feature version 4, and those beyond [`MAX_PARENT_COUNT`], but no count is too high.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ParentCounts(SmallVec<[(InodeId, u32); 1]>);

impl ParentCounts {
    pub fn iter_ids(&self) -> impl Iterator<Item = InodeId> {
        self.0.iter().map(|(parent_id, _)| *parent_id)
    }

    /// Returns whether the counts include all `name_count` names of the inode.
    pub fn is_complete(&self, name_count: u32) -> bool {
        self.0.iter().map(|(_, count)| count).sum::<u32>() == name_count
    }

    fn add_name(&mut self, parent_id: InodeId) {
        match self.0.iter().position(|(id, _)| *id == parent_id) {
            Some(index) => self.0[index].1 += 1,
            None if self.0.len() < MAX_PARENT_COUNT => self.0.push((parent_id, 1)),
            None => {}
        }
    }

    fn remove_name(&mut self, parent_id: InodeId) {
        self.0.iter_mut().filter(|(id, _)| *id == parent_id).for_each(|(_, count)| *count -= 1);
        self.0.retain(|(_, count)| *count > 0);
    }
}

/// The value of a `RowKind::ReplacementData`.
#[derive(Serialize, Deserialize)]
pub struct DataOwner {
    /// It is 0 in a row from before feature version 4.
    #[serde(with = "epochfs_types::since_v4")]
    pub inode_id: InodeId,
}

/// The policies of the directories that one query has resolved.
type PolicyCache = FxHashMap<InodeId, Policy>;

impl State {
    pub(super) fn set_policy(&mut self, directory_id: InodeId, changes: Policy) -> StateResult<()> {
        let mut directory = self.get_directory(directory_id)?;
        let (old_policy, policy) = (directory.policy, changes.merge(directory.policy));
        if policy != old_policy {
            directory.policy = policy;
            self.put_inode(directory_id, &directory);
            self.header.has_priority_policy |= policy.priority == Some(Priority::High);
        }
        if policy.redundancy != old_policy.redundancy {
            self.header.policy_revision = self.allocate_id();
        }
        Ok(())
    }

    pub fn has_priority_policy(&self) -> bool {
        self.header.has_priority_policy
    }

    /// Returns `false` if the inode does not exist.
    pub fn has_high_priority(&self, inode_id: InodeId) -> bool {
        self.get_inode(inode_id).is_ok_and(|inode| self.resolve_priority(inode_id, &inode) == Priority::High)
    }

    pub(super) fn resolve_priority(&self, inode_id: InodeId, inode: &Inode) -> Priority {
        let is_high = |directory_id| {
            let policy = self.resolve_policy(directory_id, &mut PolicyCache::default());
            policy.is_ok_and(|policy| policy.priority == Some(Priority::High))
        };
        let directory_ids = inode.parents.0.iter().map(|(parent_id, _)| *parent_id);
        let mut directory_ids = directory_ids.chain(inode.is_directory().then_some(inode_id));
        if self.has_priority_policy() && directory_ids.any(is_high) { Priority::High } else { Priority::Normal }
    }

    /// Records the directory of the only name of a new `inode`.
    pub(super) fn record_first_name(&self, inode: &mut Inode, parent_id: InodeId) {
        if !inode.is_directory() && self.get_feature_version() >= FeatureVersion::V4 {
            inode.parents.add_name(parent_id);
        }
    }

    /// Records that `inode` loses a name in `old_parent_id`, and gets one in `new_parent_id`. Its link count is the old one.
    pub(super) fn record_name_change(
        &mut self,
        inode: &mut Inode,
        old_parent_id: Option<InodeId>,
        new_parent_id: Option<InodeId>,
    ) -> StateResult<()> {
        if self.get_feature_version() < FeatureVersion::V4 {
            return Ok(());
        }
        let (old_parents, cache) = (inode.parents.clone(), &mut PolicyCache::default());
        if !inode.is_directory() {
            old_parent_id.inspect(|id| inode.parents.remove_name(*id));
            new_parent_id.inspect(|id| inode.parents.add_name(*id));
        }
        let name_count = inode.link_count + u32::from(new_parent_id.is_some()) - u32::from(old_parent_id.is_some());
        let is_changed = match old_parent_id.zip(new_parent_id) {
            _ if self.header.policy_revision == 0 || name_count == 0 => false,
            Some((old_id, new_id)) if inode.is_directory() => {
                let mut resolve = |id| self.resolve_policy(id, cache).map(|policy| inode.policy.merge(policy));
                resolve(old_id)?.redundancy != resolve(new_id)?.redundancy
            }
            _ if inode.is_directory() => false,
            _ => {
                self.resolve_file_redundancy(&old_parents, inode.link_count, cache)?.0
                    != self.resolve_file_redundancy(&inode.parents, name_count, cache)?.0
            }
        };
        if is_changed {
            self.header.policy_revision = self.allocate_id();
        }
        Ok(())
    }

    /// Returns the nearest value of each setting, from `directory_id` upward. A detached tree keeps its former ancestors.
    fn resolve_policy(&self, directory_id: InodeId, cache: &mut PolicyCache) -> StateResult<Policy> {
        if let Some(policy) = cache.get(&directory_id) {
            return Ok(*policy);
        }
        let (mut policy, mut next_id) = (Policy::default(), Some(directory_id));
        while let Some(id) = next_id
            && let Some(Inode { body: Body::Directory { parent_id, .. }, policy: own_policy, .. }) =
                self.find_inode(id)?
        {
            (policy, next_id) = (policy.merge(own_policy), (id != InodeId::ROOT).then_some(parent_id));
        }
        cache.insert(directory_id, policy);
        Ok(policy)
    }

    fn resolve_file_redundancy(
        &self,
        parents: &ParentCounts,
        name_count: u32,
        cache: &mut PolicyCache,
    ) -> StateResult<(Redundancy, PolicySource)> {
        let policies = parents.0.iter().map(|(parent_id, _)| self.resolve_policy(*parent_id, cache));
        let policies = policies.collect::<StateResult<SmallVec<[Policy; 1]>>>()?;
        let coded_count = policies.iter().filter(|policy| policy.redundancy == Some(Redundancy::Coded)).count();
        let is_recorded = parents.is_complete(name_count);
        Ok(match coded_count {
            _ if !is_recorded => (Redundancy::Copies, PolicySource::Unrecorded),
            0 if policies.iter().all(|policy| policy.redundancy.is_none()) => {
                (Redundancy::Copies, PolicySource::Default)
            }
            0 => (Redundancy::Copies, PolicySource::Inherited),
            _ if coded_count < policies.len() => (Redundancy::Copies, PolicySource::MixedNames),
            _ => (Redundancy::Coded, PolicySource::Inherited),
        })
    }

    /// Returns the only inode that can have the contents `data_id`, or 0 if they have replaced others before version 4.
    pub(super) fn find_data_owner(&self, data_id: DataId) -> StateResult<InodeId> {
        let owner = self.rows.get::<DataOwner>(get_replacement_data_key(data_id))?;
        Ok(owner.map_or(InodeId(data_id.0), |owner| owner.inode_id))
    }

    /// Returns the reply to a `GetPolicy`.
    pub fn get_policy(&self, inode_id: InodeId) -> StateResult<EffectivePolicy> {
        let inode = self.get_inode(inode_id)?;
        let (redundancy, redundancy_source) = self.resolve_redundancy(inode_id, &inode)?;
        Ok(EffectivePolicy { redundancy, redundancy_source, priority: self.resolve_priority(inode_id, &inode) })
    }

    fn resolve_redundancy(&self, inode_id: InodeId, inode: &Inode) -> StateResult<(Redundancy, PolicySource)> {
        let cache = &mut PolicyCache::default();
        if let Ok(data) = inode.get_data()
            && self.find_data_owner(data.contents.layout.data_id)? != inode_id
        {
            return Ok((Redundancy::Copies, PolicySource::Unrecorded));
        } else if !inode.is_directory() {
            return self.resolve_file_redundancy(&inode.parents, inode.link_count, cache);
        }
        let redundancy = self.resolve_policy(inode_id, cache)?.redundancy;
        let redundancy_source = match (inode.policy.redundancy, redundancy) {
            (Some(_), _) => PolicySource::Own,
            (None, Some(_)) => PolicySource::Inherited,
            (None, None) => PolicySource::Default,
        };
        Ok((redundancy.unwrap_or_default(), redundancy_source))
    }

    /// Returns the reply to a `GetRedundancies`.
    pub fn get_redundancies(&self, data_ids: &[DataId]) -> StateResult<Redundancies> {
        let (policy_revision, cache) = (self.header.policy_revision, &mut PolicyCache::default());
        let mut coded_data_ids = Vec::new();
        for &data_id in data_ids.iter().filter(|_| policy_revision != 0) {
            let owner_id = self.find_data_owner(data_id)?;
            let has_contents = |file: &Inode| file.get_data().is_ok_and(|data| data.contents.layout.data_id == data_id);
            let stays_coded = match self.find_inode(owner_id)?.filter(has_contents) {
                Some(file) => {
                    self.resolve_file_redundancy(&file.parents, file.link_count, cache)?.0 == Redundancy::Coded
                }
                // Another backup can have the file under that policy, and nothing codes converted data again.
                None => owner_id.0 != 0 && self.header.restore.is_some() && data_id.0 < self.header.protected_id_end,
            };
            coded_data_ids.extend(stays_coded.then_some(data_id));
        }
        Ok(Redundancies { coded_data_ids, policy_revision, has_priority_policy: self.has_priority_policy() })
    }
}
