//! The settings of coded writes.

use epochfs_map::CodingSettings;
use epochfs_protocol::admin::AdminRefusal;
use epochfs_protocol::coding::SetCoding;
use epochfs_types::FeatureVersion;

use super::{Change, MAX_DURATION, MapState};

impl MapState {
    pub(super) fn set_coding(&mut self, request: SetCoding, mut change: Change) -> Result<(), AdminRefusal> {
        if self.map.feature_version < FeatureVersion::V2 {
            return Err(AdminRefusal(format!(
                "coded writes need feature version 2, and the cluster has {}. Run `epochfs upgrade finish` first.",
                self.map.feature_version
            )));
        }
        let current = self.map.coding;
        let settings = CodingSettings {
            is_enabled: request.is_enabled.unwrap_or(current.is_enabled),
            replicate_after: request.replicate_after.unwrap_or(current.replicate_after),
            convert_before_epoch: if request.should_convert { change.epoch } else { current.convert_before_epoch },
        };
        if settings.replicate_after > MAX_DURATION {
            return Err(AdminRefusal(format!(
                "replicate_after is {:?}. Use at most 365 days.",
                settings.replicate_after
            )));
        }
        if settings.is_enabled != current.is_enabled {
            change.start_epoch(format!("coding is {}", if settings.is_enabled { "on" } else { "off" }));
        }
        if settings.replicate_after != current.replicate_after {
            change.start_epoch(format!("coded data is converted after {:?}", settings.replicate_after));
        }
        if request.should_convert {
            change.start_epoch("requested the conversion of all coded data".to_owned());
        }
        self.map.coding = settings;
        self.commit_change(change);
        Ok(())
    }
}
