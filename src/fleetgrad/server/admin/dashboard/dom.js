// Creating and updating elements. Strings only ever become text nodes, never markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

const getKey = (node, index) => `${node.nodeName} ${node.dataset?.key ?? index}`;

function updateNode(node, template) {
  if (node.isEqualNode(template)) return node;
  if (node.nodeType === Node.TEXT_NODE) return template;
  for (const name of node.getAttributeNames()) if (!template.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of template.attributes) node.setAttribute(name, value);
  updateChildren(node, ...template.childNodes);
  return node;
}

/** Like `replaceChildren`, but unchanged nodes stay in the document, which keeps a selection and a scroll position. */
export function updateChildren(parent, ...templates) {
  const existingNodes = new Map([...parent.childNodes].map((node, index) => [getKey(node, index), node]));
  const nodes = templates.map((template, index) => {
    const key = getKey(template, index);
    const node = existingNodes.get(key);
    return existingNodes.delete(key) ? updateNode(node, template) : template;
  });
  for (const node of [...parent.childNodes]) if (!nodes.includes(node)) node.remove();
  const selectedNode = getSelection().anchorNode;
  nodes.forEach((node, index) => {
    // Moving a node clears its selection, so its predecessors move instead.
    while (node.contains(selectedNode) && parent.childNodes[index] !== node) parent.childNodes[index].remove();
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
  });
}

export function drawPlaceholder(container, text) {
  updateChildren(container, createElement("div", "empty", text));
}

export const createCaptioned = (title, caption) => createElement("div", "", title, createElement("div", "muted", caption));

/** Each of `rows` is a key that identifies it between updates, followed by its cells. */
export function drawTable(container, headings, rows, placeholder) {
  if (rows.length === 0) return drawPlaceholder(container, placeholder);
  const createRow = (tag, [key, ...cells]) => {
    const row = createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
    headings.forEach((heading, index) => (row.children[index].dataset.heading = heading));
    row.dataset.key = `${tag} ${key}`;
    return row;
  };
  const headingRow = createRow("th", ["", ...headings]);
  updateChildren(container, createElement("table", "", headingRow, ...rows.map((row) => createRow("td", row))));
}
