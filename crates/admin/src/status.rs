//! What `epochfs status` and the listings show.

pub(crate) mod client_view;
pub(crate) mod coding;
pub(crate) mod connectivity;
pub(crate) mod directory_overview;
pub(crate) mod leader_links;
pub(crate) mod load_view;
pub(crate) mod member_states;
pub(crate) mod view;
