import pickle

from fleetgrad.agent.document_directory import DocumentDirectory


def test_copy_in_another_process_keeps_its_state_and_writes(tmp_path):
    """A controller that holds one is returned from a process pool, as in examples/plants."""
    directory = DocumentDirectory(tmp_path)
    directory.has_failed = True
    copy = pickle.loads(pickle.dumps(directory))
    assert copy.has_failed and copy.write_document("name", {"value": 1})
    assert directory.read_document("name", dict) == {"value": 1}
