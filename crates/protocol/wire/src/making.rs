//! What a vehicle says of when a report was made.

/// It is kept with the report, but is no part of the session's hash, since a retry has a greater age.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "std", derive(serde::Serialize, serde::Deserialize))]
pub struct Making {
    /// How long before it was sent. It is 0 if the report was fresh, or its vehicle does not say.
    pub age_s: u32,
    /// How many places back the session has a newer report, or 0. Only a packet's last report says. It may have [`Self::SURE`] added.
    pub overtaken_by: u32,
}

impl Making {
    /// 97 days, so that the step between any two ages fits three bytes.
    pub const MAX_AGE_S: u32 = (1 << 23) - 1;

    /// The vehicle has counted the reports that were overtaken, so their dates cannot prove it wrong. Those are late by
    /// any time for which its clock stood still.
    pub const SURE: u32 = 1 << 31;

    /// How many places back the session has a newer report, or 0.
    pub fn places_back(self) -> u32 {
        self.overtaken_by & !Self::SURE
    }

    /// Whether the vehicle is [sure](Self::SURE) of that.
    pub fn is_sure(self) -> bool {
        self.overtaken_by >= Self::SURE
    }

    /// When it was made, given when it was received. Both are in milliseconds since 1970.
    pub fn made_ms(self, received_ms: u64) -> u64 {
        received_ms.saturating_sub(1000 * u64::from(self.age_s))
    }

    /// The same, unless the two are equal.
    pub fn earlier_ms(self, received_ms: u64) -> Option<u64> {
        (self.age_s > 0).then(|| self.made_ms(received_ms))
    }
}
