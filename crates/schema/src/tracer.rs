//! A deserializer that invents values, and records what a type requests.
//!
//! `serde-reflection` does the same, but identifies a type by its name alone, and so cannot trace two kinds of `Result`.

use std::collections::BTreeMap;

use serde::de::value::Error;
use serde::de::{self, DeserializeOwned, DeserializeSeed, Deserializer, IntoDeserializer, Visitor};

use crate::{Definitions, Layout};

#[derive(Default)]
pub(crate) struct Trace {
    pub definitions: Definitions,
    variant_counts: BTreeMap<String, usize>,
    last_integer: u16,
    integer_increment: u16,
}

impl Trace {
    /// Decodes `T` until every variant of every enum in it has been visited.
    pub fn trace_type<T: DeserializeOwned>(&mut self) -> Layout {
        loop {
            // A range needs increasing integers, and a Raft membership needs equal ones.
            let layout = self.decode_value::<T>(1).or_else(|_| self.decode_value::<T>(0));
            let layout = layout.unwrap_or_else(|error| panic!("cannot trace {}: {error}", get_type_name::<T>()));
            if self.is_complete(&layout) {
                return layout;
            }
        }
    }

    fn decode_value<T: DeserializeOwned>(&mut self, integer_increment: u16) -> Result<Layout, Error> {
        let mut layout = Layout::EMPTY;
        (self.last_integer, self.integer_increment) = (1, integer_increment);
        T::deserialize(Tracer { trace: self, layout: &mut layout })?;
        Ok(layout)
    }

    fn is_complete(&self, layout: &Layout) -> bool {
        match layout {
            Layout::Option(layout) | Layout::Sequence(layout) => self.is_complete(layout),
            Layout::Fields(items) | Layout::Variants(items) => items.iter().all(|(_, item)| self.is_complete(item)),
            Layout::Type(name) => match &self.definitions[name] {
                Layout::Variants(variants) if variants.len() < self.variant_counts[name] => false,
                definition => self.is_complete(definition),
            },
            Layout::Scalar(_) => true,
        }
    }

    fn list_variants(&self, type_name: &str) -> Vec<(String, Layout)> {
        match self.definitions.get(type_name) {
            Some(Layout::Variants(variants)) => variants.clone(),
            _ => Vec::new(),
        }
    }
}

fn get_type_name<T>() -> String {
    let prefixes = ["core::result::", "core::option::", "alloc::vec::", "alloc::string::", "alloc::sync::", "epochfs_"];
    prefixes.into_iter().fold(std::any::type_name::<T>().to_owned(), |name, prefix| name.replace(prefix, ""))
}

/// Writes the layout of one value to `layout`.
struct Tracer<'a> {
    trace: &'a mut Trace,
    layout: &'a mut Layout,
}

impl Tracer<'_> {
    /// Gives `visit` one value for each of `names`, and records them as fields.
    fn trace_fields<T>(self, names: &[&str], visit: impl FnOnce(&mut Items) -> Result<T, Error>) -> Result<T, Error> {
        let mut items = Items { trace: self.trace, count: names.len(), layouts: Vec::new() };
        let value = visit(&mut items)?;
        let fields = names.iter().map(|name| name.to_string()).zip(items.layouts);
        *self.layout = Layout::Fields(fields.filter(|(_, layout)| *layout != Layout::EMPTY).collect());
        Ok(value)
    }
}

macro_rules! trace_scalars {
    ($($method:ident, $visit:ident, $name:literal, $create_value:expr;)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            *self.layout = Layout::Scalar($name.to_owned());
            self.trace.last_integer += self.trace.integer_increment;
            visitor.$visit($create_value(self.trace.last_integer))
        }
    )*};
}

impl<'de> Deserializer<'de> for Tracer<'_> {
    type Error = Error;

    trace_scalars! {
        deserialize_bool, visit_bool, "bool", |_| false;
        deserialize_u8, visit_u8, "u8", |_| 1;
        deserialize_u16, visit_u16, "u16", u16::from;
        deserialize_u32, visit_u32, "u32", u32::from;
        deserialize_u64, visit_u64, "u64", u64::from;
        deserialize_u128, visit_u128, "u128", u128::from;
        deserialize_i32, visit_i32, "i32", i32::from;
        deserialize_i64, visit_i64, "i64", i64::from;
        deserialize_f32, visit_f32, "f32", f32::from;
        deserialize_f64, visit_f64, "f64", f64::from;
        deserialize_str, visit_str, "string", |_| "";
        deserialize_string, visit_str, "string", |_| "";
    }

    serde::forward_to_deserialize_any!(i8 i16 char identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom(format!("{} has an unsupported kind of value", get_type_name::<V::Value>())))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        *self.layout = Layout::Sequence(Box::new(Layout::Scalar("u8".to_owned())));
        visitor.visit_bytes(&[])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let mut layout = Layout::EMPTY;
        let value = visitor.visit_some(Tracer { trace: self.trace, layout: &mut layout })?;
        *self.layout = Layout::Option(Box::new(layout));
        Ok(value)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let mut items = Items { trace: self.trace, count: 1, layouts: Vec::new() };
        let value = visitor.visit_seq(&mut items)?;
        *self.layout = Layout::Sequence(Box::new(items.layouts.remove(0)));
        Ok(value)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let mut layout = Layout::EMPTY;
        let tracer = Tracer { trace: self.trace, layout: &mut layout };
        let value = tracer.trace_fields(&["", ""], |items| visitor.visit_map(items))?;
        *self.layout = Layout::Sequence(Box::new(layout));
        Ok(value)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.trace_fields(&vec![""; length], |items| visitor.visit_seq(items))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, names: &[&str], visitor: V) -> Result<V::Value, Error> {
        let (type_name, mut layout) = (get_type_name::<V::Value>(), Layout::EMPTY);
        let tracer = Tracer { trace: self.trace, layout: &mut layout };
        let value = tracer.trace_fields(names, |items| visitor.visit_seq(items))?;
        if layout != Layout::EMPTY {
            self.trace.definitions.insert(type_name.clone(), layout);
            *self.layout = Layout::Type(type_name);
        }
        Ok(value)
    }

    fn deserialize_enum<V: Visitor<'de>>(self, name: &str, names: &[&str], visitor: V) -> Result<V::Value, Error> {
        // Its second variant can be decoded only on Windows.
        let names = if name == "OsString" { &names[..1] } else { names };
        let (type_name, mut layout) = (get_type_name::<V::Value>(), Layout::EMPTY);
        let mut variants = self.trace.list_variants(&type_name);
        let is_incomplete = |index: &usize| variants.get(*index).is_none_or(|row| !self.trace.is_complete(&row.1));
        let index = (0..names.len()).find(is_incomplete).unwrap_or(0);
        let value = visitor.visit_enum(Variant(index as u32, Tracer { trace: self.trace, layout: &mut layout }))?;
        variants.extend((index == variants.len()).then(|| (names[index].to_owned(), layout)));
        self.trace.variant_counts.insert(type_name.clone(), names.len());
        self.trace.definitions.insert(type_name.clone(), Layout::Variants(variants));
        *self.layout = Layout::Type(type_name);
        Ok(value)
    }
}

/// Supplies `count` elements, or `count / 2` entries, and collects their layouts.
struct Items<'a> {
    trace: &'a mut Trace,
    count: usize,
    layouts: Vec<Layout>,
}

impl<'de> de::SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        if self.layouts.len() == self.count {
            return Ok(None);
        }
        let layout = self.layouts.push_mut(Layout::EMPTY);
        seed.deserialize(Tracer { trace: self.trace, layout }).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        Ok(de::SeqAccess::next_element_seed(self, seed)?.expect("each key has a value"))
    }
}

/// The index of a variant, and the tracer of its contents.
struct Variant<'a>(u32, Tracer<'a>);

impl<'de, 'a> de::EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = Tracer<'a>;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Tracer<'a>), Error> {
        Ok((seed.deserialize(self.0.into_deserializer())?, self.1))
    }
}

impl<'de> de::VariantAccess<'de> for Tracer<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, names: &'static [&'static str], visitor: V) -> Result<V::Value, Error> {
        self.trace_fields(names, |items| visitor.visit_seq(items))
    }
}
