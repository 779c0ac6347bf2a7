//! A message's binary form as a tree of named fields, so that a script can edit any part of any
//! message without this crate knowing its type.

use bytes::Bytes;
use lanternway_format::binary;
use serde::{
    Serialize,
    de::value::Error,
    ser::{self, Error as _},
};

/// A value, with what its encoding needs.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Tree {
    /// A number that is written in one byte.
    Byte(u8),
    /// Any other number.
    Number(u64),
    /// A digest, a key or a signature, which has no length before it.
    Fixed(Vec<u8>),
    Bytes(Bytes),
    List(Vec<Tree>),
    Maybe(Option<Box<Tree>>),
    /// A struct or a tuple, after its number if it is a variant. A tuple's fields have no names.
    Record(Option<u32>, Vec<(&'static str, Tree)>),
}

impl Tree {
    pub fn of(value: &impl Serialize) -> Self {
        (value.serialize(Grower)).expect("messages have only unsigned numbers")
    }

    /// What [`binary::encode`] gives for the value.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let mut number = |number: u64| out.extend(binary::encode(&number));
        match self {
            Self::Byte(byte) => out.push(*byte),
            Self::Number(value) => number(*value),
            Self::Fixed(bytes) => out.extend(bytes),
            Self::Bytes(bytes) => {
                number(bytes.len() as u64);
                out.extend_from_slice(bytes);
            }
            Self::List(items) => {
                number(items.len() as u64);
                items.iter().for_each(|item| item.encode(out));
            }
            Self::Maybe(value) => {
                number(value.is_some().into());
                value.iter().for_each(|value| value.encode(out));
            }
            Self::Record(variant, fields) => {
                variant.iter().for_each(|variant| number((*variant).into()));
                fields.iter().for_each(|(_, field)| field.encode(out));
            }
        }
    }

    /// Calls `visit` with each part and its path, in which `*` stands for any item of a list.
    pub fn walk<'a>(
        &'a self,
        path: &mut Vec<&'static str>,
        visit: &mut impl FnMut(&[&str], &'a Self),
    ) {
        visit(path, self);
        let mut descend = |name: &'static str, part: &'a Self| {
            let depth = path.len();
            path.extend(Some(name).filter(|name| !name.is_empty()));
            part.walk(path, visit);
            path.truncate(depth);
        };
        match self {
            Self::List(items) => items.iter().for_each(|item| descend("*", item)),
            Self::Maybe(Some(value)) => descend("?", value),
            Self::Record(_, fields) => fields.iter().for_each(|(name, part)| descend(name, part)),
            _ => {}
        }
    }

    /// Roughly how many bytes it takes.
    pub fn size(&self) -> usize {
        match self {
            Self::Byte(_) | Self::Number(_) | Self::Maybe(None) => 1,
            Self::Fixed(bytes) => bytes.len(),
            Self::Bytes(bytes) => 1 + bytes.len(),
            Self::List(items) => 1 + items.iter().map(Self::size).sum::<usize>(),
            Self::Maybe(Some(value)) => 1 + value.size(),
            Self::Record(_, fields) => fields.iter().map(|(_, field)| field.size()).sum(),
        }
    }
}

struct Grower;

/// A list or a record in the making.
struct Branch {
    variant: Option<u32>,
    fields: Vec<(&'static str, Tree)>,
}

impl Branch {
    fn new(variant: Option<u32>) -> Result<Self, Error> {
        let fields = Vec::new();
        Ok(Self { variant, fields })
    }

    fn add(&mut self, name: &'static str, value: &(impl Serialize + ?Sized)) -> Result<(), Error> {
        self.fields.push((name, value.serialize(Grower)?));
        Ok(())
    }

    fn list(self) -> Tree {
        Tree::List(self.fields.into_iter().map(|(_, item)| item).collect())
    }

    fn record(self) -> Tree {
        let byte = |field: &(&str, Tree)| match field {
            ("", Tree::Byte(byte)) => Some(*byte),
            _ => None,
        };
        match self.fields.iter().map(byte).collect() {
            Some(bytes) if self.variant.is_none() => Tree::Fixed(bytes),
            _ => Tree::Record(self.variant, self.fields),
        }
    }
}

/// Writes the serializer's methods from their arguments and their results.
macro_rules! methods {
    ($($name:ident$(<$type:ident>)?($($argument:tt: $kind:ty),*) -> $output:ty = $result:expr;)*) => {$(
        fn $name$(<$type: Serialize + ?Sized>)?(self, $($argument: $kind),*) -> Result<$output, Error> {
            $result
        }
    )*};
}

type Name = &'static str;

fn unsupported<T>() -> Result<T, Error> {
    Err(Error::custom("no message has such a field"))
}

impl ser::Serializer for Grower {
    type Ok = Tree;
    type Error = Error;
    type SerializeSeq = Branch;
    type SerializeTuple = Branch;
    type SerializeTupleStruct = Branch;
    type SerializeTupleVariant = Branch;
    type SerializeMap = ser::Impossible<Tree, Error>;
    type SerializeStruct = Branch;
    type SerializeStructVariant = Branch;

    fn is_human_readable(&self) -> bool {
        false
    }

    methods! {
        serialize_bool(value: bool) -> Tree = Ok(Tree::Byte(value.into()));
        serialize_u8(value: u8) -> Tree = Ok(Tree::Byte(value));
        serialize_u16(value: u16) -> Tree = Ok(Tree::Number(value.into()));
        serialize_u32(value: u32) -> Tree = Ok(Tree::Number(value.into()));
        serialize_u64(value: u64) -> Tree = Ok(Tree::Number(value));
        serialize_i8(_: i8) -> Tree = unsupported();
        serialize_i16(_: i16) -> Tree = unsupported();
        serialize_i32(_: i32) -> Tree = unsupported();
        serialize_i64(_: i64) -> Tree = unsupported();
        serialize_f32(_: f32) -> Tree = unsupported();
        serialize_f64(_: f64) -> Tree = unsupported();
        serialize_char(_: char) -> Tree = unsupported();
        serialize_str(text: &str) -> Tree = Grower.serialize_bytes(text.as_bytes());
        serialize_bytes(bytes: &[u8]) -> Tree = Ok(Tree::Bytes(Bytes::copy_from_slice(bytes)));
        serialize_none() -> Tree = Ok(Tree::Maybe(None));
        serialize_some<T>(value: &T) -> Tree = Ok(Tree::Maybe(Some(value.serialize(Grower)?.into())));
        serialize_unit() -> Tree = Ok(Tree::Record(None, Vec::new()));
        serialize_unit_struct(_: Name) -> Tree = Grower.serialize_unit();
        serialize_unit_variant(_: Name, index: u32, _: Name) -> Tree = Ok(Tree::Number(index.into()));
        serialize_newtype_struct<T>(_: Name, value: &T) -> Tree = value.serialize(Grower);
        serialize_newtype_variant<T>(_: Name, index: u32, _: Name, value: &T) -> Tree =
            Ok(Tree::Record(Some(index), vec![("", value.serialize(Grower)?)]));
        serialize_seq(_: Option<usize>) -> Branch = Branch::new(None);
        serialize_tuple(_: usize) -> Branch = Branch::new(None);
        serialize_tuple_struct(_: Name, _: usize) -> Branch = Branch::new(None);
        serialize_tuple_variant(_: Name, index: u32, _: Name, _: usize) -> Branch = Branch::new(Some(index));
        serialize_map(_: Option<usize>) -> Self::SerializeMap = unsupported();
        serialize_struct(_: Name, _: usize) -> Branch = Branch::new(None);
        serialize_struct_variant(_: Name, index: u32, _: Name, _: usize) -> Branch = Branch::new(Some(index));
    }
}

/// Lets a [`Branch`] take the parts of each kind of compound value.
macro_rules! branches {
    ($($trait:ident: $add:ident($($key:ident)?) as $name:expr, $end:ident;)*) => {$(
        impl ser::$trait for Branch {
            type Ok = Tree;
            type Error = Error;

            fn $add<T: Serialize + ?Sized>(&mut self, $($key: Name,)? value: &T) -> Result<(), Error> {
                self.add($name, value)
            }

            fn end(self) -> Result<Tree, Error> {
                Ok(self.$end())
            }
        }
    )*};
}

branches! {
    SerializeSeq: serialize_element() as "", list;
    SerializeTuple: serialize_element() as "", record;
    SerializeTupleStruct: serialize_field() as "", record;
    SerializeTupleVariant: serialize_field() as "", record;
    SerializeStruct: serialize_field(key) as key, record;
    SerializeStructVariant: serialize_field(key) as key, record;
}
