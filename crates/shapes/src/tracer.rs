//! A deserializer that makes up values, and notes what it is asked for.
//!
//! A value has one variant of each enum, so values are made until every variant has been seen. `serde-reflection` works
//! likewise, but can't tell two types of one name apart, such as two `Result`s.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};

use ledgerline_core::protocol::TOO_NEW;
use serde::de::value::Error;
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, IntoDeserializer, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

/// The shape of what takes no bytes.
const NOTHING: &str = "()";

struct Notes {
    lines: BTreeSet<String>,
    /// By each enum's full name, the variants that have yet to be seen.
    unseen: BTreeMap<&'static str, BTreeSet<usize>>,
    /// The variants that can't be had, each with its enum.
    barred: BTreeSet<(&'static str, usize)>,
    /// The options that are being made, so that a type which holds itself comes to an end.
    within: Vec<&'static str>,
    dice: fastrand::Rng,
}

/// A line for each struct and variant that a `T` can hold.
pub fn trace<T: DeserializeOwned>() -> BTreeSet<String> {
    let (lines, unseen, barred, within) = Default::default();
    let mut notes = Notes { lines, unseen, barred, within, dice: fastrand::Rng::with_seed(1) };
    loop {
        let barred = notes.barred.len();
        match T::deserialize(Tracer { notes: &mut notes, shape: &mut String::new() }) {
            Ok(_) if notes.unseen.values().all(BTreeSet::is_empty) => return notes.lines,
            Err(error) if notes.barred.len() == barred => panic!("a made-up value was refused: {error}"),
            _ => {}
        }
    }
}

/// A type's name without its modules, so that moving it changes nothing.
fn short_name<T>() -> String {
    let words = type_name::<T>().split_inclusive(['<', '>', ',', '(', '[', ' ']);
    words.map(|word| word.rsplit("::").next().unwrap_or(word)).collect()
}

/// Makes one value, and sets `shape` to how other lines refer to its type.
struct Tracer<'a> {
    notes: &'a mut Notes,
    shape: &'a mut String,
}

impl Tracer<'_> {
    /// Gives the visitor `count` values, and returns their shapes too.
    fn parts<'de, V: Visitor<'de>>(&mut self, count: usize, visitor: V) -> Result<(V::Value, Vec<String>), Error> {
        let mut parts = Parts { notes: self.notes, left: count, shapes: Vec::new() };
        Ok((visitor.visit_seq(&mut parts)?, parts.shapes))
    }

    fn define<T>(self, body: &str, value: T) -> Result<T, Error> {
        *self.shape = short_name::<T>();
        self.notes.lines.insert(format!("{}{body}", self.shape));
        Ok(value)
    }
}

fn in_order(mut shapes: Vec<String>) -> String {
    shapes.retain(|shape| shape != NOTHING);
    format!("({})", shapes.join(", "))
}

fn by_name(names: &[&str], shapes: &[String]) -> String {
    let fields = names.iter().zip(shapes).filter(|(_, shape)| *shape != NOTHING);
    format!(" {{ {} }}", Vec::from_iter(fields.map(|(name, shape)| format!("{name}: {shape}"))).join(", "))
}

macro_rules! plain {
    ($($method:ident $visit:ident($($value:expr)?) $shape:expr;)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            *self.shape = $shape.into();
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for Tracer<'_> {
    type Error = Error;

    plain! {
        deserialize_bool visit_bool(true) "bool";
        deserialize_u8 visit_u8(1) "u8";
        deserialize_u16 visit_u16(1) "u16";
        deserialize_u32 visit_u32(1) "u32";
        deserialize_u64 visit_u64(1) "u64";
        deserialize_u128 visit_u128(1) "u128";
        deserialize_i8 visit_i8(1) "i8";
        deserialize_i16 visit_i16(1) "i16";
        deserialize_i32 visit_i32(1) "i32";
        deserialize_i64 visit_i64(1) "i64";
        deserialize_f32 visit_f32(1.0) "f32";
        deserialize_f64 visit_f64(1.0) "f64";
        deserialize_char visit_char('a') "char";
        deserialize_str visit_str("/a") "text";
        deserialize_string visit_str("/a") "text";
        deserialize_bytes visit_bytes(&[1]) "[u8]";
        deserialize_byte_buf visit_bytes(&[1]) "[u8]";
        deserialize_unit visit_unit() NOTHING;
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom(format!("postcard can't hold a {}", type_name::<V::Value>())))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.notes.within.contains(&type_name::<V::Value>()) {
            *self.shape = short_name::<V::Value>();
            return visitor.visit_none();
        }
        self.notes.within.push(type_name::<V::Value>());
        let value = visitor.visit_some(Tracer { notes: self.notes, shape: self.shape });
        self.notes.within.pop();
        self.shape.push('?');
        value
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        let (value, shapes) = self.parts(1, visitor)?;
        *self.shape = format!("[{}]", shapes[0]);
        Ok(value)
    }

    fn deserialize_tuple<V: Visitor<'de>>(mut self, count: usize, visitor: V) -> Result<V::Value, Error> {
        let (value, shapes) = self.parts(count, visitor)?;
        let is_array = count > 1 && shapes.iter().all(|shape| *shape == shapes[0]);
        *self.shape = if is_array { format!("[{}; {count}]", shapes[0]) } else { in_order(shapes) };
        Ok(value)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        mut self,
        _: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (value, shapes) = self.parts(count, visitor)?;
        self.define(&in_order(shapes), value)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let mut parts = Parts { notes: self.notes, left: 2, shapes: Vec::new() };
        let value = visitor.visit_map(&mut parts)?;
        *self.shape = format!("[{}]", in_order(parts.shapes));
        Ok(value)
    }

    fn deserialize_struct<V: Visitor<'de>>(mut self, _: &str, names: &[&str], visitor: V) -> Result<V::Value, Error> {
        let (value, shapes) = self.parts(names.len(), visitor)?;
        self.define(&by_name(names, &shapes), value)
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, names: &[&str], visitor: V) -> Result<V::Value, Error> {
        let (Self { notes, shape }, key) = (self, type_name::<V::Value>());
        let first_unseen = notes.unseen.entry(key).or_insert_with(|| (0..names.len()).collect()).pop_first();
        let open = Vec::from_iter((0..names.len()).filter(|&index| !notes.barred.contains(&(key, index))));
        let index = first_unseen.or_else(|| notes.dice.choice(open)).ok_or_else(|| Error::custom("no variant"))?;
        let (mut body, barred) = (String::new(), notes.barred.len());
        let value = visitor.visit_enum(Variant(index as u32, Tracer { notes, shape: &mut body }));
        *shape = short_name::<V::Value>();
        match &value {
            Ok(_) => _ = notes.lines.insert(format!("{shape} {index:02} {}{body}", names[index])),
            Err(_) if notes.barred.len() > barred => notes.unseen.entry(key).or_default().extend(first_unseen),
            // An `OsString` has a variant for Windows.
            Err(error) if error.to_string().starts_with(TOO_NEW) || names[index] == "Windows" => {
                notes.barred.insert((key, index));
            }
            Err(_) => {}
        }
        value
    }
}

struct Parts<'a> {
    notes: &'a mut Notes,
    left: usize,
    shapes: Vec<String>,
}

impl<'de> SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        (self.left > 0).then(|| self.next_value_seed(seed)).transpose()
    }
}

impl<'de> MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.left -= 1;
        seed.deserialize(Tracer { notes: self.notes, shape: self.shapes.push_mut(String::new()) })
    }
}

/// A variant's number, and what makes its fields.
struct Variant<'a>(u32, Tracer<'a>);

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = Tracer<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Tracer<'a>), Error> {
        Ok((seed.deserialize(IntoDeserializer::<Error>::into_deserializer(self.0))?, self.1))
    }
}

impl<'de> VariantAccess<'de> for Tracer<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        let mut shape = String::new();
        let value = seed.deserialize(Tracer { notes: self.notes, shape: &mut shape });
        *self.shape = in_order(vec![shape]);
        value
    }

    fn tuple_variant<V: Visitor<'de>>(mut self, count: usize, visitor: V) -> Result<V::Value, Error> {
        let (value, shapes) = self.parts(count, visitor)?;
        *self.shape = in_order(shapes);
        Ok(value)
    }

    fn struct_variant<V: Visitor<'de>>(mut self, names: &[&str], visitor: V) -> Result<V::Value, Error> {
        let (value, shapes) = self.parts(names.len(), visitor)?;
        *self.shape = by_name(names, &shapes);
        Ok(value)
    }
}
