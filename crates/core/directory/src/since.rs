//! Serde adapters for what a group version added to a type. "Change a format" in CONTRIBUTING.md says which to use.
//!
//! A field with `#[serde(with = "since_v2")]` takes no bytes in version 1, and is read from it as its default. Any other
//! value needs version 2, so none is ever lost. JSON names its fields, and has no versions.

macro_rules! adapters {
    ($module:ident, $version:ident) => {
        #[doc = concat!("Serde adapters for what `GroupVersion::", stringify!($version), "` added to a type.")]
        pub mod $module {
            use serde::{Deserialize, Deserializer, Serialize, Serializer};

            use crate::GroupVersion;

            pub fn serialize<T, S>(value: &T, serializer: S) -> Result<S::Ok, S::Error>
            where
                T: Serialize + Default + PartialEq,
                S: Serializer,
            {
                if !has_room(serializer.is_human_readable()) && *value != T::default() {
                    GroupVersion::$version.require();
                }
                hint::serialize(value, serializer)
            }

            pub fn deserialize<'de, T, D>(deserializer: D) -> Result<T, D::Error>
            where
                T: Deserialize<'de> + Default,
                D: Deserializer<'de>,
            {
                match has_room(deserializer.is_human_readable()) {
                    true => T::deserialize(deserializer),
                    false => Ok(T::default()),
                }
            }

            /// For `skip_serializing_if`. It keeps a default out of JSON, where an earlier release may refuse an unknown field.
            pub fn is_left_out<T: Default + PartialEq>(value: &T) -> bool {
                GroupVersion::in_scope().is_none() && *value == T::default()
            }

            /// For `serialize_with`, on one field of a new variant of an enum.
            pub fn variant<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
                if !has_room(serializer.is_human_readable()) {
                    GroupVersion::$version.require();
                }
                value.serialize(serializer)
            }

            /// For a field of a message that its reader can do without. An earlier version drops it, whatever its value.
            pub mod hint {
                pub use super::deserialize;
                use super::{Serialize, Serializer, has_room};

                pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
                    match has_room(to.is_human_readable()) {
                        true => value.serialize(to),
                        false => to.serialize_unit(),
                    }
                }
            }

            fn has_room(is_json: bool) -> bool {
                is_json || GroupVersion::in_scope() >= Some(GroupVersion::$version)
            }
        }
    };
}

adapters!(since_v2, V2);
adapters!(since_v3, V3);
adapters!(since_v4, V4);
adapters!(since_v4_1, V4_1);
adapters!(since_v5, V5);

#[cfg(test)]
mod tests {
    use serde::{Deserialize, Serialize};
    use wire::RootKey;

    use super::*;
    use crate::{
        GroupVersion::{self, V1, V2, V3},
        Signed, Statement,
    };

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Old {
        first: u8,
        last: u8,
    }

    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    struct New {
        first: u8,
        #[serde(
            default,
            with = "since_v2",
            skip_serializing_if = "since_v2::is_left_out"
        )]
        added: u8,
        last: u8,
    }

    impl Statement for Old {
        const KIND: &str = "example";
    }

    impl Statement for New {
        const KIND: &str = "example";
    }

    const OLD: Old = Old { first: 1, last: 3 };

    fn new(added: u8) -> New {
        let Old { first, last } = OLD;
        New { first, added, last }
    }

    #[test]
    fn a_value_is_in_the_old_format_until_it_needs_the_new_one() {
        for (added, version, bytes) in [(0, V1, vec![1, 3]), (2, V2, vec![1, 2, 3])] {
            assert_eq!(GroupVersion::encode(&new(added)), (version, bytes.clone()));
            let read = version.scope(|| postcard::from_bytes(&bytes));
            assert_eq!(read, Ok(new(added)));
        }
        let both = GroupVersion::encode(&(new(0), new(2)));
        assert_eq!(both, (V2, vec![1, 0, 3, 1, 2, 3]));
    }

    #[test]
    fn a_new_variant_needs_the_new_version_and_a_hint_does_not() {
        #[derive(Serialize)]
        enum Message {
            Old(u8, #[serde(with = "since_v2::hint")] u8),
            New(#[serde(serialize_with = "since_v2::variant")] u8),
        }
        assert_eq!(GroupVersion::encode(&Message::Old(7, 8)), (V1, vec![0, 7]));
        assert_eq!(GroupVersion::encode(&Message::New(7)), (V2, vec![1, 7]));
        let whole = V2.scope(|| postcard::to_stdvec(&Message::Old(7, 8)));
        assert_eq!(whole, Ok(vec![0, 7, 8]));
    }

    #[test]
    fn each_version_leaves_out_what_later_ones_added() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Grown(
            u8,
            #[serde(with = "since_v2")] u8,
            #[serde(with = "since_v3")] u8,
        );
        for (value, version, bytes) in [
            (Grown(1, 0, 0), V1, vec![1]),
            (Grown(1, 2, 0), V2, vec![1, 2]),
            (Grown(1, 0, 3), V3, vec![1, 0, 3]),
        ] {
            assert_eq!(GroupVersion::encode(&value), (version, bytes.clone()));
            assert_eq!(version.scope(|| postcard::from_bytes(&bytes)), Ok(value));
        }
        #[derive(Default, PartialEq, Serialize)]
        struct Inner(#[serde(with = "since_v3")] u8);
        #[derive(Serialize)]
        struct Outer(#[serde(with = "since_v2")] Inner);
        assert_eq!(GroupVersion::needed_by(&Outer(Inner(1))), V3);
    }

    #[test]
    fn the_second_layout_of_version_4_leaves_the_first_as_it_was_and_has_the_same_gate() {
        use GroupVersion::{V4, V4_1};
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Grown(
            #[serde(with = "since_v4")] u8,
            #[serde(with = "since_v4_1")] u8,
        );
        V4.forbid_later_on_this_thread();
        for (value, layout, bytes) in [(Grown(1, 0), V4, vec![1]), (Grown(0, 2), V4_1, vec![0, 2])]
        {
            assert_eq!(GroupVersion::encode(&value), (layout, bytes.clone()));
            assert_eq!(GroupVersion::needed_by(&value), V4);
            assert_eq!(layout.scope(|| postcard::from_bytes(&bytes)), Ok(value));
        }
        assert!(GroupVersion::try_from(u8::from(V4_1)).is_err());
    }

    #[test]
    fn version_5_has_room_for_both_layouts_of_version_4_and_a_gate_of_its_own() {
        use GroupVersion::{V4, V4_1, V5};
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Grown(
            #[serde(with = "since_v4_1")] u8,
            #[serde(with = "since_v5")] u8,
        );
        for (value, layout, gate, bytes) in [
            (Grown(1, 0), V4_1, V4, vec![1]),
            (Grown(1, 2), V5, V5, vec![1, 2]),
        ] {
            assert_eq!(GroupVersion::encode(&value), (layout, bytes.clone()));
            assert_eq!(GroupVersion::needed_by(&value), gate);
            assert_eq!(layout.scope(|| postcard::from_bytes(&bytes)), Ok(value));
        }
        assert_eq!(
            (u8::from(V5), V5.to_string()),
            (5, "group version 5".into())
        );
        assert_eq!(GroupVersion::try_from(5), Ok(V5));
    }

    #[test]
    fn each_release_reads_the_others_json() {
        let json = serde_json::to_string(&new(0)).unwrap();
        assert_eq!(serde_json::from_str::<Old>(&json).unwrap(), OLD);
        assert_eq!(serde_json::from_str::<New>(&json).unwrap(), new(0));
        let json = serde_json::to_string(&new(2)).unwrap();
        assert_eq!(serde_json::from_str::<New>(&json).unwrap(), new(2));
    }

    #[test]
    fn an_old_signature_holds_and_does_not_cover_a_new_field() {
        let root = RootKey::from_seed(&[1; 32]);
        let stored = postcard::to_stdvec(&Signed::new(OLD, 7, &root)).unwrap();
        let mut read: Signed<New> = V1.scope(|| postcard::from_bytes(&stored)).unwrap();
        assert!(V2.scope(|| read.is_from(7, &root.public())));
        read.value.added = 2;
        assert!(!read.is_from(7, &root.public()));
        assert!(Signed::new(new(2), 7, &root).is_from(7, &root.public()));
    }

    #[test]
    #[should_panic(expected = "a container that has no version")]
    fn a_container_with_no_version_never_drops_a_new_field() {
        _ = postcard::to_stdvec(&new(2));
    }
}
