//! Encodes a [`crate::backup::survey::BackupSurvey`] through a temporary file, with memory for the files of only two groups.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufWriter, Cursor, Read, Seek, Write};
use std::path::Path;

use anyhow::Result;
use epochfs_types::{DataId, GroupIndex, Version};

/// The first group of each file's run of consecutive groups.
type OpenRuns = BTreeMap<DataId, GroupIndex>;

pub(crate) struct SurveyWriter {
    /// The encoded runs. Their decoder accepts any order.
    file: BufWriter<File>,
    run_count: u64,
    current_group: GroupIndex,
    /// The runs that include `current_group`.
    current_runs: OpenRuns,
    /// The runs that include only the group before it so far.
    previous_runs: OpenRuns,
}

impl SurveyWriter {
    pub fn create(directory: &Path) -> Result<Self> {
        let (file, current_group) = (BufWriter::new(tempfile::tempfile_in(directory)?), GroupIndex(0));
        Ok(Self { file, run_count: 0, current_group, current_runs: OpenRuns::new(), previous_runs: OpenRuns::new() })
    }

    /// Records that `group` stores `data_id`. The calls for one group must be consecutive; ascending groups save space.
    pub fn add_file(&mut self, data_id: DataId, group: GroupIndex) -> Result<()> {
        if group != self.current_group {
            self.advance_group()?;
        }
        if group != self.current_group {
            self.advance_group()?;
            self.current_group = group;
        }
        self.current_runs.entry(data_id).or_insert_with(|| self.previous_runs.remove(&data_id).unwrap_or(group));
        Ok(())
    }

    fn advance_group(&mut self) -> Result<()> {
        for (data_id, first_group) in std::mem::replace(&mut self.previous_runs, std::mem::take(&mut self.current_runs))
        {
            self.write_run(data_id, first_group, GroupIndex(self.current_group.0 - 1))?;
        }
        self.current_group.0 += 1;
        Ok(())
    }

    /// Adds a run, which must equal each other run of `data_id` that it overlaps.
    pub fn write_run(&mut self, data_id: DataId, first_group: GroupIndex, last_group: GroupIndex) -> Result<()> {
        self.run_count += 1;
        Ok(self.file.write_all(&postcard::to_vec(&(data_id, first_group, last_group))?)?)
    }

    /// Returns the encoding of the survey.
    pub fn finish(mut self, log_ends: &BTreeMap<GroupIndex, Version>) -> Result<impl Read + use<>> {
        self.advance_group()?;
        self.advance_group()?;
        let mut file = self.file.into_inner().map_err(|error| error.into_error())?;
        file.rewind()?;
        Ok(Cursor::new(postcard::to_vec(&(log_ends, self.run_count))?).chain(file))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::backup::survey::BackupSurvey;

    /// File `index` is in the groups whose bits are set in `index`.
    fn is_stored(file_index: u64, group_index: u32) -> bool {
        file_index >> group_index & 1 == 1
    }

    #[test]
    fn survey_is_exact_for_repeated_omitted_and_late_groups() {
        let mut writer = SurveyWriter::create(&std::env::temp_dir()).unwrap();
        for group_index in [0, 1, 1, 2, 4, 5, 3, 7, 8] {
            for file_index in (0..512).filter(|index| is_stored(*index, group_index)) {
                writer.add_file(DataId(file_index), GroupIndex(group_index)).unwrap();
            }
        }
        let (log_ends, mut bytes) = (BTreeMap::from([(GroupIndex(2), Version::MAX)]), Vec::new());
        writer.finish(&log_ends).unwrap().read_to_end(&mut bytes).unwrap();
        let survey: BackupSurvey = postcard::from_bytes_exact(&bytes).unwrap();
        assert_eq!(survey.log_ends, log_ends);
        for (file_index, group_index) in (0..512).flat_map(|index| (0..10).map(move |group| (index, group))) {
            let is_listed = survey.file_groups.contains(DataId(file_index), GroupIndex(group_index));
            assert_eq!(is_listed, group_index != 6 && is_stored(file_index, group_index), "{file_index} {group_index}");
        }
    }

    #[test]
    fn file_in_consecutive_groups_has_one_run_and_no_memory_afterwards() {
        let mut writer = SurveyWriter::create(&std::env::temp_dir()).unwrap();
        for group_index in 0..1000 {
            writer.add_file(DataId(u64::from(group_index / 10)), GroupIndex(group_index)).unwrap();
            assert!(writer.current_runs.len() + writer.previous_runs.len() <= 2);
        }
        assert_eq!(writer.run_count, 99);
    }
}
