//! Lets `pickle` and `copy` handle the classes of the package, as `multiprocessing` and task queues need.

/// Pickles a class that wraps one protobuf message as the encoding of that message. `$methods` are its other methods.
macro_rules! define_message_methods {
    ($class:ident { $($methods:tt)* }) => {
        #[pymethods]
        impl $class {
            #[new]
            fn new(encoding: &[u8]) -> PyResult<Self> {
                let message = prost::Message::decode(encoding);
                message.map(Self).map_err(|error| pyo3::exceptions::PyValueError::new_err(error.to_string()))
            }

            fn __getnewargs__(&self) -> (Vec<u8>,) {
                (prost::Message::encode_to_vec(&self.0),)
            }

            fn __repr__(&self) -> String {
                format!("{:?}", self.0)
            }

            $($methods)*
        }
    };
}

/// Defines a class with read-only fields, which is pickled as those fields. `$list` is its `RecordList`, if it has one.
macro_rules! define_reply_class {
    ($class:ident { $($field:ident: $type:ty),* $(,)? } $(, $list:ident)?) => {
        #[pyclass(frozen, module = "twinlog_client")]
        pub struct $class {
            $($field: $type),*
        }

        impl $class {
            /// `None` stands for all fields.
            fn record_read(&self, _field_name: Option<&str>) {
                $(self.$list.record_read(_field_name.is_none_or(|name| name == stringify!($list)));)?
            }
        }

        #[pymethods]
        impl $class {
            $(
                #[getter]
                fn $field(&self, python: Python<'_>) -> PyResult<Py<PyAny>> {
                    self.record_read(Some(stringify!($field)));
                    (&self.$field).into_py_any(python)
                }
            )*

            #[new]
            #[allow(clippy::too_many_arguments, reason = "only pickle calls it")]
            fn new($($field: $type),*) -> Self {
                Self { $($field),* }
            }

            fn __getnewargs__(&self, python: Python<'_>) -> PyResult<Py<PyAny>> {
                self.record_read(None);
                ($(&self.$field,)*).into_py_any(python)
            }

            fn __repr__(&self, python: Python<'_>) -> PyResult<String> {
                let fields = [$(format!("{}={}", stringify!($field), (&self.$field).into_bound_py_any(python)?.repr()?)),*];
                if !$crate::record_list::is_repr_abbreviated(python) {
                    self.record_read(None);
                }
                Ok(format!("{}({})", stringify!($class), fields.join(", ")))
            }

            $(
                fn _get_unread_marker(&self, python: Python<'_>) -> Option<Py<PyAny>> {
                    self.$list.get_task_reference(python)
                }

                /// Treats the reply as dropped.
                fn _discard(&self, python: Python<'_>) {
                    self.$list.restore_if_discarded(python);
                }
            )?
        }
    };
}

pub(crate) use {define_message_methods, define_reply_class};
